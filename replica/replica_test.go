package replica

import (
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func startReplica(t *testing.T) (*Replica, *servicetest.Node) {
	node := servicetest.Start(t, servicetest.Options{})
	started := startNode(node.Service, func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	})
	t.Cleanup(func() { started.Close() })
	node.CommitOps(buildPut("net/10.0.0.0/8", "block"), buildPut("route/a.com/", "blue"),
		buildPut("route/a.com/api", "green"))
	return started, node
}

func buildPut(key, value string) kv.Op { return kv.Op{Key: []byte(key), Value: []byte(value)} }

func requireView(t *testing.T, r *Replica) View {
	view, err := r.View()
	if err != nil {
		t.Fatal(err)
	}
	return view
}

func TestLookupsDoNotAllocate(t *testing.T) {
	r, _ := startReplica(t)
	address := netip.MustParseAddr("10.1.2.3")
	count := testing.AllocsPerRun(1000, func() {
		view := requireView(t, r)
		var buffer [64]byte
		value, _, _ := view.GetByBytes(append(buffer[:0], "route/a.com/"...))
		_, isAbsentFound, _ := view.Get("absent")
		route, _, _ := view.MatchPrefix("route/", "a.com/api/v1")
		network, _, _ := view.MatchCIDR("net/", address)
		if !value.Equal("blue") || isAbsentFound || route.Matched != "a.com/api" || !route.Value.Equal("green") ||
			network.Matched.Bits() != 8 {
			t.Fatal("a lookup returned a wrong result")
		}
	})
	if count != 0 {
		t.Errorf("allocation count = %v, expected 0", count)
	}
}

func TestGetBatchEqualsGet(t *testing.T) {
	r, _ := startReplica(t)
	view, lookups := requireView(t, r), make([]Lookup, 40)
	for i := range lookups {
		lookups[i] = Lookup{Key: []byte([]string{"route/a.com/", "absent", "net/10.0.0.0/8"}[i%3]), Found: true}
	}
	var err error
	if count := testing.AllocsPerRun(100, func() { err = view.GetBatch(lookups) }); count != 0 || err != nil {
		t.Fatalf("GetBatch made %v allocations and returned %v, expected none and nil", count, err)
	}
	for _, actual := range lookups {
		value, found, _ := view.GetByBytes(actual.Key)
		if actual.Found != found || !actual.Value.Equal(value.String()) {
			t.Errorf("lookup of %q = %q, %v, expected %q, %v", actual.Key, actual.Value, actual.Found, value, found)
		}
	}
}

func TestViewsAreImmutable(t *testing.T) {
	r, node := startReplica(t)
	view := requireView(t, r)
	node.CommitOps(kv.DeletePrefix(kv.User, nil), buildPut("route/b.com/", "red"))
	var actual string
	for item, err := range view.Scan("route/") {
		actual += fmt.Sprintln(item.Key, item.Value, item.ModIndex == view.Index(), err)
	}
	if expected := "route/a.com/ blue true <nil>\nroute/a.com/api green true <nil>\n"; actual != expected {
		t.Errorf("scan = %q, expected %q", actual, expected)
	}
}

func TestBytesOutliveTheirViewAndFiles(t *testing.T) {
	var value Bytes
	t.Run("read, then close the store and delete its directory", func(t *testing.T) {
		r, _ := startReplica(t)
		value, _, _ = requireView(t, r).Get("route/a.com/")
	})
	for range 20 {
		runtime.GC()
		if value.String() != "blue" {
			t.Fatalf("value = %q, expected blue", value)
		}
	}
}

func TestViewFailsUnlessItsRequirementsHold(t *testing.T) {
	r, node := startReplica(t)
	requireCode := func(options ViewOptions, expected Code) {
		t.Helper()
		if _, err := r.ViewWith(t.Context(), options); CodeOf(err) != expected {
			t.Errorf("ViewWith(%+v) failed with %v, expected code %q", options, err, expected)
		}
	}
	index := requireView(t, r).Index()
	node.SetStaleness(2 * time.Second)
	requireCode(ViewOptions{MinIndex: index, MaxStaleness: time.Minute, Linearizable: true}, "")
	requireCode(ViewOptions{MinIndex: index + 1, Timeout: time.Millisecond}, IndexNotReached)
	requireCode(ViewOptions{MaxStaleness: time.Second}, TooStale)
	node.IsNotReady.Store(true)
	requireCode(ViewOptions{}, NotReady)
	go node.IsNotReady.Store(false)
	if err := r.WaitReady(t.Context()); err != nil {
		t.Error(err)
	}
	r.Close()
	requireCode(ViewOptions{}, NotReady)
}

func TestWatchYieldsWholeTransactionsUntilClose(t *testing.T) {
	r, node := startReplica(t)
	view := requireView(t, r)
	node.CommitOps(buildPut("other", ""))
	index := node.CommitOps(kv.DeletePrefix(kv.User, []byte("route/")), buildPut("route/a.com/", "r"))
	var actual []string
	for event, err := range r.Watch(t.Context(), "route/", view.Index()+1) {
		actual = append(actual, fmt.Sprint(event.Index, event.Changes, CodeOf(err)))
		r.Close()
	}
	expected := fmt.Sprintf("[%d [{route/a.com/ [114] false} {route/a.com/api [] true}] 0 []not_ready]", index)
	if fmt.Sprint(actual) != expected {
		t.Errorf("events = %v, expected %v", actual, expected)
	}
}

func TestPackageLinksNoClientListener(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, excluded := range []string{
		"/internal/cli", "/internal/node/server", "/etcdapi", "/respapi", "/httpapi", "/kong",
	} {
		if strings.Contains(string(output), excluded+"\n") {
			t.Errorf("package replica depends on %s", excluded)
		}
	}
}
