package cli

import (
	"reflect"
	"slices"
	"testing"

	"github.com/hulvane/epilog/client"
)

func TestEachCommandThatTakesAClientCanConnect(t *testing.T) {
	commandCount := 0
	for _, leaf := range newTestParser().Model.Leaves(false) {
		command := leaf.Target.Addr()
		parameters := slices.Collect(command.MethodByName("Run").Type().Ins())
		if !slices.Contains(parameters, reflect.TypeFor[*client.Client]()) {
			continue
		}
		commandCount++
		if _, isConnector := command.Interface().(connector); !isConnector {
			t.Errorf("%s takes a client, but has no connect method", leaf.FullPath())
		}
	}
	if commandCount == 0 {
		t.Error("no command takes a client")
	}
}
