mod chain;
mod clerks;
mod forks;
mod letters;
mod review;
mod spread;
mod venue;
