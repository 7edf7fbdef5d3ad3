#[derive(clap::Parser)]
struct A { #[command(flatten)] o: evencast_clerks::benchmark::Options }
#[test]
fn tmp() {
    let a: A = clap::Parser::parse_from(format!("x {}", std::env::var("ARGS").unwrap()).split_whitespace());
    println!("{}", evencast_clerks::benchmark::run(&a.o));
}
