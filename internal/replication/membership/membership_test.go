package membership

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

var fleetSize = flag.Int("nodes", 20, "number of nodes in the fleet tests")

func TestLossCausesNoDeath(t *testing.T) {
	for _, loss := range []float64{0.05, 0.2} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				const duration = 10 * time.Minute
				fleet := startFleet(t, *fleetSize, loss)
				t.Log("converged after", fleet.waitForAliveCount(fleet.nodes, *fleetSize, 5*time.Minute))
				t.Log("bytes sent per node until then:", fleet.sentBytes.Swap(0)/int64(*fleetSize))
				time.Sleep(duration / 2)
				fleet.sentBytes.Store(0)
				time.Sleep(duration / 2)
				stats := fleet.sumStats()
				t.Logf("%+v, %.0f bytes/s per node", stats,
					float64(fleet.sentBytes.Load())/float64(*fleetSize)/(duration/2).Seconds())
				if stats.Deaths != 0 {
					t.Errorf("%d deaths, expected 0", stats.Deaths)
				}
				expected := Member{Info: fleet.nodes[7].info, Alive: true}
				if actual, _ := fleet.nodes[0].FindMember(expected.Name); actual != expected {
					t.Errorf("member = %+v, expected %+v", actual, expected)
				}
			})
		})
	}
}

func TestHealedPartitionRevivesEveryMember(t *testing.T) {
	for _, duration := range []time.Duration{time.Minute, 3 * time.Minute, 15 * time.Minute} {
		t.Run(duration.String(), func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				fleet := startFleet(t, *fleetSize, 0.05)
				fleet.waitForAliveCount(fleet.nodes, *fleetSize, 5*time.Minute)
				fleet.setSide(fleet.nodes[*fleetSize*7/10:], 1)
				time.Sleep(duration)
				fleet.setSide(fleet.nodes, 0)
				atHealing := fleet.sumStats()
				t.Logf("at healing: %+v", atHealing)
				if atHealing.Suspicions == 0 {
					t.Error("the partition raised no suspicion")
				}
				// Suspicions that are pending at healing may still end in deaths.
				for start := time.Now(); time.Since(start) < 3*time.Minute; time.Sleep(5 * time.Second) {
					if fleet.waitForAliveCount(fleet.nodes, *fleetSize, 5*time.Minute) > 0 {
						t.Logf("every view complete after %v: %+v", time.Since(start), fleet.sumStats())
					}
				}
			})
		})
	}
}

func TestRestartedIslandRejoinsWithoutSeeds(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		fleet := startFleet(t, 10, 0.05)
		seeds, majority, island := fleet.nodes[:2], fleet.nodes[2:7], fleet.nodes[7:]
		fleet.waitForAliveCount(fleet.nodes, 10, time.Minute)
		fleet.setSide(island, 1)
		time.Sleep(20 * time.Minute)
		fleet.waitForAliveCount(island, len(island), 0)
		for _, node := range fleet.nodes {
			node.stop()
		}
		// Only the island's files can reconnect the two sides.
		for _, node := range majority {
			if err := os.WriteFile(filepath.Join(node.directory, peersFileName), []byte("damaged"), 0o600); err != nil {
				t.Fatal(err)
			}
			node.start(majority[0].info)
		}
		for _, node := range island {
			node.start(seeds[0].info, seeds[1].info)
		}
		time.Sleep(20 * time.Minute)
		fleet.setSide(island, 0)
		fleet.waitForAliveCount(fleet.nodes[2:], 8, 2*time.Minute)
	})
}

func FuzzDecodeStreamAndNode(f *testing.F) {
	f.Add([]byte("\x06\x81\xa5Nodes\x02\x82\xa4Name\xa1a\xa5State\x02\x82\xa4Name\xa1b\xa5State\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if filtered, err := decodeStream(wire.Compress(data), "self"); err == nil {
			if _, err := decodeStream(wire.Compress(filtered), "self"); err != nil {
				t.Errorf("the filtered stream does not decode: %v", err)
			}
		}
		if info, err := decodeNode(&memberlist.Node{
			Meta: data, Addr: data[:min(len(data), 4)],
		}); err == nil && !info.Address.IsValid() {
			t.Errorf("decodeNode accepted the invalid address %v", info.Address)
		}
	})
}

func TestStartedNodeDoesNotAnnounceTheFleet(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const nodeCount = 100
		fleet := startFleet(t, nodeCount, 0)
		fleet.waitForAliveCount(fleet.nodes, nodeCount, time.Hour)
		restarted := fleet.nodes[nodeCount-1]
		time.Sleep(time.Minute) // It saves its peers.
		restarted.stop()
		fleet.waitForAliveCount(fleet.nodes[:nodeCount-1], nodeCount-1, time.Hour)
		restarted.sentBytes.Store(0)
		restarted.start()
		fleet.waitForAliveCount(fleet.nodes, nodeCount, time.Hour)
		time.Sleep(time.Minute)
		// Announcing each member 9 times takes 80 KB.
		if actual, limit := restarted.sentBytes.Load(), int64(20_000); actual > limit {
			t.Errorf("the restarted node has sent %d bytes of datagrams, expected at most %d", actual, limit)
		}
	})
}

func TestTablesAreExchangedOnlyIfTheyDiffer(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		fleet := startFleet(t, 10, 0)
		fleet.waitForAliveCount(fleet.nodes, 10, time.Minute)
		time.Sleep(time.Minute)
		fleet.streamCount.Store(0)
		time.Sleep(5 * time.Minute)
		if actual := fleet.streamCount.Load(); actual != 0 {
			t.Errorf("equal tables were exchanged %d times, expected 0", actual)
		}
		// Without gossip and seeds, only a comparison tells the others about a new member.
		fleet.dropsAnnouncements.Store(true)
		fleet.addNode().start(fleet.nodes[0].info)
		fleet.waitForAliveCount(fleet.nodes, 11, 10*time.Minute)
	})
}

func TestFullTableMissesNoSeed(t *testing.T) {
	members := newTable(peer.Info{Name: "self"})
	members.maxMemberCount = 2
	buildNode := func(name string) *memberlist.Node {
		return &memberlist.Node{Name: name, Addr: []byte{10, 0, 0, 1}, Port: 1, Meta: encodeMetadata(peer.Info{})}
	}
	members.setSeeds([]peer.Info{{Name: "b", Address: netip.MustParseAddrPort("10.0.0.2:1")}})
	members.NotifyJoin(buildNode("a"))
	if missing, _ := members.listMissingPeers(); len(missing) != 0 || members.NotifyAlive(buildNode("b")) == nil {
		t.Errorf("a full table misses %v or has admitted b, expected neither", missing)
	}
	members.NotifyLeave(buildNode("a"))
	if missing, _ := members.listMissingPeers(); len(missing) != 2 || members.NotifyAlive(buildNode("b")) != nil {
		t.Errorf("a table with a dead member misses %v or has refused b, expected a and b, and room", missing)
	}
}
