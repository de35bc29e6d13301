//go:build linux

// Command build_movable_clock builds an epilog with a movable wall clock into the directory of its argument. It prints
// the binary's path, and the name of the variable that sets the clock.
package main

import (
	"fmt"
	"log"
	"os"

	"github.com/hulvane/epilog/internal/harness/faults"
)

func main() {
	executable, err := faults.BuildMovableClock(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(executable, faults.ClockLinkVariable)
}
