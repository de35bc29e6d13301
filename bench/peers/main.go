// Command peers runs Epilog's benchmark against etcd, NATS and Valkey. It is a
// module of its own to keep their code out of Epilog's dependencies. Build it as
// "epilog-peers"; see docs/design/benchmarking.md.
package main

import (
	"github.com/hulvane/epilog/bench/peers/etcd"
	"github.com/hulvane/epilog/bench/peers/nats"
	"github.com/hulvane/epilog/bench/peers/valkey"
	"github.com/hulvane/epilog/internal/harness/bench/command"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
)

// grammar adds the servers that the drivers start from this same program.
type grammar struct {
	command.Commands
	EtcdServer etcd.ServerCommand `cmd:"" hidden:""`
	EtcdSite   etcd.SiteCommand   `cmd:"" hidden:""`
	NATSServer nats.ServerCommand `cmd:"" hidden:"" name:"nats-server"`
}

func main() {
	command.Main(&grammar{}, "Run Epilog's benchmark against other systems.",
		driver.Registry{"etcd": etcd.New, "nats": nats.New, "valkey": valkey.New})
}
