package resp

import (
	"bytes"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store"
)

// startRestoredNode returns a node whose restore lost the indexes 11 to 99.
// Its log's time is logTime, and it has the key k with an hour to live.
// The key late has the same ExpiresAt, but two hours of its ttl are left.
func startRestoredNode(t *testing.T, logTime time.Time) *servicetest.Node {
	directory := filepath.Join(t.TempDir(), "store")
	records := []kv.Op{
		system.Restores.Put("2", system.Restore{BackupIndex: 10, FirstIndex: 100}),
		system.Tokens.Put(system.HashSecret(servicetest.AdminToken), system.Token{Name: "admin", Admin: true}),
	}
	slices.SortFunc(records, func(a, b kv.Op) int { return bytes.Compare(a.Key, b.Key) })
	testutil.RequireNoError(t, store.Create(directory, block.Position{History: 2, Sequence: 1, Index: 100},
		logTime.UnixNano(), func(yield func(kv.Space, kv.Item) bool) {
			yield(kv.User, kv.Item{
				Key: []byte("k"), ModIndex: 5, CreateIndex: 5, Version: 1, ExpiresAt: logTime.Add(time.Hour).UnixNano(),
			})
			yield(kv.User, kv.Item{
				Key: []byte("late"), ModIndex: 5, CreateIndex: 5, Version: 1,
				ExpiresAt: logTime.Add(time.Hour).UnixNano(), ElapsedDeadline: logTime.Add(2 * time.Hour).UnixNano(),
			})
			for _, record := range records {
				yield(kv.System, kv.Item{Key: record.Key, Value: record.Value})
			}
		}))
	return servicetest.Start(t, servicetest.Options{Directory: directory, LogTimeOffset: time.Until(logTime)})
}

func startRestoredSession(t *testing.T, logTime time.Time) *session {
	return startAdminSession(t, startRestoredNode(t, logTime))
}

func startAdminSession(t *testing.T, node *servicetest.Node) *session {
	server := New(Config{Service: node.Service})
	t.Cleanup(func() { server.Close() })
	started := server.newSession()
	started.caller = node.Admin
	return started
}

func requireReply(t *testing.T, s *session, command, expectedPrefix string) {
	t.Helper()
	s.executeRequests([]byte(command + "\r\n"))
	for s.hasPausedWrites() {
		s.resumeWrites()
	}
	if actual := string(s.reply.data); !strings.HasPrefix(actual, expectedPrefix) {
		t.Errorf("%s = %q, expected %q", command, actual, expectedPrefix)
	}
	s.reply.discardAll()
}

func TestLostWriteFailsOneReadOfItsConnection(t *testing.T) {
	s := startRestoredSession(t, time.Now())
	s.lastWriteIndex, s.options.MinIndex = 50, 50
	requireReply(t, s, "EXISTS k", "-ERR history_mismatch")
	requireReply(t, s, "EXISTS k", ":1")
	requireReply(t, s, "EPILOG.MININDEX 50", "+OK")
	for range 2 {
		requireReply(t, s, "EXISTS k", "-ERR history_mismatch")
	}
}

func TestLifetimesUseTheTimeOfTheLog(t *testing.T) {
	s := startRestoredSession(t, time.Now().Add(2*time.Hour))
	requireReply(t, s, "TTL k", ":3")
	requireReply(t, s, "EXPIRE k 7200 LT", ":0")
}

func TestLifetimeOfATTLFollowsElapsedTime(t *testing.T) {
	s := startRestoredSession(t, time.Now())
	requireReply(t, s, "TTL late", ":7")
	requireReply(t, s, "EXPIRE late 5400 GT", ":0")
}

func TestLostMinIndexIsReportedAfterALaterWrite(t *testing.T) {
	s := startRestoredSession(t, time.Now())
	requireReply(t, s, "SET other 1", "+OK")
	requireReply(t, s, "EPILOG.MININDEX 50", "+OK")
	requireReply(t, s, "EXISTS k", "-ERR history_mismatch")
}

func TestEachBoundOfAConnectionIsLostByItself(t *testing.T) {
	s := startRestoredSession(t, time.Now())
	requireReply(t, s, "SET other 1", "+OK")
	validIndex := strconv.FormatUint(s.lastWriteIndex, 10)
	requireReply(t, s, "EPILOG.MININDEX 50", "+OK")
	requireReply(t, s, "EXISTS k", "-ERR history_mismatch")
	requireReply(t, s, "EPILOG.WRITEINDEX", ":"+validIndex)

	s.lastWriteIndex = 50
	requireReply(t, s, "EPILOG.MININDEX "+validIndex, "+OK")
	requireReply(t, s, "EXISTS k", "-ERR history_mismatch")
	requireReply(t, s, "EXISTS k", ":1")
}

func TestLostWriteIsReportedAfterLaterWrites(t *testing.T) {
	s := startRestoredSession(t, time.Now())
	s.lastWriteIndex, s.options.MinIndex = 50, 50
	for range 2 {
		requireReply(t, s, "SET other 1", "+OK")
	}
	validIndex := strconv.FormatUint(s.lastWriteIndex, 10)
	requireReply(t, s, "EXISTS k", "-ERR history_mismatch")
	requireReply(t, s, "EXISTS other", ":1")
	requireReply(t, s, "EPILOG.WRITEINDEX", ":"+validIndex)
}

func TestLostWriteIsReportedIfTheNodeRestoresAfterLaterWrites(t *testing.T) {
	for name, test := range map[string]struct {
		firstIndex    uint64
		expectedReply string
	}{"lost": {50, "-ERR history_mismatch"}, "in the backup": {10, ":1"}} {
		t.Run(name, func(t *testing.T) {
			restored, unrestored := startRestoredNode(t, time.Now()), servicetest.Start(t, servicetest.Options{})
			unrestored.IsNotReady.Store(true)
			s := startAdminSession(t, restored)
			s.server.service = service.New(service.Config{Store: unrestored.Store, Node: unrestored, Leader: restored})
			s.server.service.Drain() // No write waits for its local apply.
			s.lastWriteIndex, s.options.MinIndex = test.firstIndex, test.firstIndex
			for range 2 * maxWriteGapCount {
				requireReply(t, s, "SET other 1", "+OK")
			}
			if count := len(s.writeGaps); count > maxWriteGapCount {
				t.Errorf("the session holds %d gaps, expected at most %d", count, maxWriteGapCount)
			}
			requireReply(t, s, "EXISTS k", "-LOADING not_ready")
			s.server.service = restored.Service
			requireReply(t, s, "SET other 2", "+OK")
			requireReply(t, s, "EXISTS k", test.expectedReply)
			requireReply(t, s, "EXISTS k", ":1")
		})
	}
}

func TestLostWriteIsReportedAfterAWriteOfTheNewHistory(t *testing.T) {
	s := startRestoredSession(t, time.Now())
	requireReply(t, s, "SET other 1", "+OK")
	s.recordWrite(50) // A cut-off majority of the lost history has acknowledged it.
	requireReply(t, s, "EXISTS k", "-ERR history_mismatch")
	requireReply(t, s, "EXISTS k", ":1")
}

// restoringNode calls restore when a read begins.
type restoringNode struct {
	*servicetest.Node
	restore func()
}

func (n restoringNode) CheckReady() error {
	n.restore()
	return nil
}

func TestLostMinIndexIsReportedIfTheNodeRestoresDuringTheRead(t *testing.T) {
	restored, unrestored := startRestoredNode(t, time.Now()), servicetest.Start(t, servicetest.Options{})
	s := startAdminSession(t, restored)
	requireReply(t, s, "SET other 1", "+OK")
	requireReply(t, s, "EPILOG.MININDEX 50", "+OK")
	for unrestored.Store.Head().Index < s.lastWriteIndex { // The read does not wait.
		unrestored.CommitOps(kv.Op{Key: []byte("k")})
	}
	s.caller, s.server.service = service.LocalReader, service.New(service.Config{
		Store: unrestored.Store, Leader: restored,
		Node: restoringNode{unrestored, func() { s.server.service = restored.Service }},
	})
	requireReply(t, s, "EXISTS k", "-ERR history_mismatch")
}
