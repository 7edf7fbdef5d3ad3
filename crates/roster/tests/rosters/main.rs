mod chain;
mod forks;
mod review;
mod spread;
mod venue;
