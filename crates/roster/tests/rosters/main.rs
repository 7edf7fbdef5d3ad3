mod chain;
mod forks;
mod letters;
mod review;
mod spread;
mod venue;
