package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestTypesOfEmptyCollectionsAreRemoved(t *testing.T) {
	const collectionCount = 600
	f := startFixture(t, Config{})
	script := authenticate
	for i := range collectionCount {
		script += fmt.Sprintf("SADD set:%d a => :1\n", i)
	}
	c := f.connect()
	c.runPipeline(script + "PEXPIRE set:1/a 1 => :1")
	script = "DEL set:2/a => :1"
	for i := 3; i < collectionCount; i++ {
		script += fmt.Sprintf("\nSREM set:%d a => :1", i)
	}
	c.runPipeline(script)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		view := f.Store.Acquire()
		records, err := system.Collections.List(view)
		view.Release()
		if len(records) == 1 {
			break
		} else if err != nil || time.Now().After(deadline) {
			t.Fatalf("%d types are stored, error %v, expected only that of set:0", len(records), err)
		}
	}
	c.runScript("TYPE set:0 => +set\nSET set:5/a 1 => +OK\nEXISTS set:5 => :0")
}

func TestTokenDeclaresOnlyTheTypesOfItsOwnPrefixes(t *testing.T) {
	f := startFixture(t, Config{})
	prefixes := []string{"app:", "shared:list/a"}
	secret := f.CreateToken(apitypes.Token{Name: "writer", ReadPrefixes: prefixes, WritePrefixes: prefixes})
	f.connect().runScript(strings.ReplaceAll(`AUTH SECRET => +OK
		SADD app:list a => :1
		TYPE app:list => +set
		SADD shared:list a => :1
		SADD app:list ::ffff:192.0.2.7 => -ERR invalid_request: key "app:list/::ffff:192.0.2.7" ends in an address...`,
		"SECRET", secret))
	f.connect().runScript(authenticate + "SCARD shared:list => :1\nTYPE shared:list => +none")
}

func TestSETNXAsksTheLeaderForATypeThatTheNodeLacks(t *testing.T) {
	f := startFixture(t, Config{})
	prefixes := []string{"app"}
	secret := f.CreateToken(apitypes.Token{Name: "writer", ReadPrefixes: prefixes, WritePrefixes: prefixes})
	c := f.connect()
	c.runScript("AUTH " + secret + " => +OK\nSADD app a => :1\nSETNX apple 1 => :1")
	// This is the command of a node that has not applied the SADD.
	plan := newWritePlan([]writeCommand{{
		effect: effectPutIfAbsent, names: [][]byte{[]byte("app")}, confirmsAbsentType: true,
	}}, false)
	caller, err := f.Service.Authenticate(t.Context(), secret)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, plan.planCommands(caller))
	if result, err := f.Service.Write(t.Context(), caller, &plan.request); err != nil || !result.ConditionFailed {
		t.Errorf("result = %+v, error = %v, expected a failed condition", result, err)
	}
}
