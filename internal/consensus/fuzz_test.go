package consensus

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/wire"
)

func buildHeartbeat(from, to *testVoter) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(),
		From: new(from.disk.Log.ID),
		To:   new(to.disk.Log.ID),
		Term: new(to.core.Status().Term + 1),
	}
}

func TestRaftMessageNeedsMatchingNameAndHistory(t *testing.T) {
	c := startTestCluster(t, 1)
	core, heartbeat := c.getVoter("b").core, buildHeartbeat(c.getVoter("a"), c.getVoter("b"))
	tests := []struct {
		sender     string
		history    uint64
		isAccepted bool
	}{{"c", 1, false}, {"z", 1, false}, {"a", 2, false}, {"a", 1, true}}
	for _, test := range tests {
		err := core.Receive(c.now, test.sender, encodeRaftMessage(test.history, heartbeat))
		if term := core.Status().Term; (err == nil) != test.isAccepted ||
			(term == heartbeat.GetTerm()) != test.isAccepted {
			t.Errorf("%+v: error = %v, term = %d", test, err, term)
		}
	}
}

func FuzzReceive(f *testing.F) {
	startPair := func(t testing.TB) *testCluster {
		c := newTestCluster(t, 1, "ab")
		c.startVoters("ab")
		c.waitUntil(5*time.Second, "a commit", func() bool { return len(c.committed) > 1 })
		return c
	}
	c := startPair(f)
	for i, from := range c.voters {
		for kind := range raftpb.MsgForgetLeader {
			message, last := buildHeartbeat(from, c.voters[1-i]), from.core.log.getLastEntry()
			message.Type, message.Term, message.Index, message.LogTerm = &kind, &last.term, &last.index, &last.term
			message.Entries = []*raftpb.Entry{
				{Term: &last.term, Index: new(last.index + 1), Data: c.committed[0].Bytes()},
			}
			message.Commit, message.Snapshot = new(last.index+1), from.core.log.applied.buildSnapshot()
			f.Add(encodeRaftMessage(1, message))
			f.Add(appendRaftMessage([]byte{kindFetchResponse, 9, 9}, 1, message))
		}
	}
	f.Add(encodeProbe(&probe{joinID: 7, configuration: c.voters[0].core.newest}))
	f.Add([]byte{kindAcknowledgement, 1, 2, 1, 0, 100, 1})
	f.Add(wire.AppendUvarints([]byte{kindFetchRequest}, 1, c.voters[0].core.log.id, 1))

	f.Fuzz(func(t *testing.T, payload []byte) {
		c := startPair(t)
		for i, voter := range c.voters {
			if err := voter.core.Receive(
				c.now,
				c.voters[1-i].name,
				payload,
			); err != nil &&
				voter.core.Stats().RejectedMessages == 0 {
				t.Errorf("rejection %v was not counted", err)
			}
			for step := range time.Duration(3) {
				voter.core.TakeEffects()
				voter.core.CompleteWrites(c.now+step*heartbeatInterval, len(voter.core.pendingWrites))
				voter.core.Tick(c.now + step*heartbeatInterval)
			}
		}
	})
}

func FuzzDecodeFiles(f *testing.F) {
	members := assignInitialIDs([]Member{buildTestMember("a")})
	for _, frame := range [][]byte{
		encodeSnapshotFile(&Log{ID: 1, Snapshot: SnapshotMetadata{Configuration: Configuration{Members: members}}}, 3),
		encodeWitnessRecord(witnessRecord{Witness: Witness{ID: 1}, sequence: 2}),
	} {
		content, _, err := decodeFrame(frame)
		requireNoError(f, err)
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, data := range [][]byte{content, encodeFrame(content)} {
			if log, _, _, err := decodeSnapshotFile(data); err == nil {
				requireNoError(t, validateMembers(log.Snapshot.Configuration.Members))
			}
			if record, err := decodeWitnessRecord(data); err == nil {
				record.isVersion1 = false
				if decoded, err := decodeWitnessRecord(encodeWitnessRecord(record)); err != nil || decoded != record {
					t.Errorf("round trip = %+v (error %v), expected %+v", decoded, err, record)
				}
			}
		}
	})
}

func FuzzReadWAL(f *testing.F) {
	directory := filepath.Join(f.TempDir(), "wal")
	writer, err := createWAL(directory, &Log{
		HardState: HardState{Term: 2}, Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(1))}},
	})
	requireNoError(f, err)
	requireNoError(f, writer.Close())
	paths, err := listSegments(directory)
	requireNoError(f, err)
	segment, err := os.ReadFile(paths[0])
	requireNoError(f, err)
	f.Add(segment[:160])
	f.Fuzz(func(t *testing.T, segment []byte) {
		requireNoError(t, os.WriteFile(paths[0], segment, 0o600))
		var log Log
		err := readWAL(directory, &log)
		for i, entry := range log.Entries {
			if entry.GetIndex() != uint64(i+1) {
				t.Fatalf("entry %d has index %d (error %v)", i, entry.GetIndex(), err)
			}
		}
	})
}
