mod chain;
mod spread;
mod venue;
