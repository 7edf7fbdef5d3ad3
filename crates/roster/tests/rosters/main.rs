mod chain;
mod review;
mod spread;
mod venue;
