"""The figures of docs/figures.md: the commands that measure them, and their results."""
