"""The jobs behind the figures in the docs, and the tables made from their results."""
