package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

// fillShare reserves all that one token may take of the tiers of share above the first.
func fillShare(t *testing.T, share *budget.Share) {
	for _, size := range []int{budget.MaxSize, kv.MaxValueSize} {
		for held := (&budget.Reservation{Share: share}); held.Resize(noWait, size) == nil; {
			t.Cleanup(held.Release)
			held = &budget.Reservation{Share: share}
		}
	}
}

func TestReadsDoNotRefuseALargeWrite(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	fillShare(t, f.Service.Budget.Reads)
	fillShare(t, f.Service.Budget.Reads.GetTokenShare(f.Admin.Name()))
	c, large := f.connect(), strings.Repeat("v", 2*unmeteredBufferSize)
	c.runScript(authenticate + "SET k " + large + " => +OK")
	c.runScript("MSET" + strings.Repeat(" k v", unmeteredArgumentCount) + " => +OK")
	c.runScript("MULTI => +OK\nSET k " + large + " => +QUEUED\nDISCARD => +OK")
	const commandCount = 3000
	c.runPipeline("MULTI => +OK\n" + strings.Repeat("SET k v => +QUEUED\n", commandCount) + "EXEC => *[+OK +OK...")
}

func TestLargeMultiWaitsForTheBudgetAndReturnsItWhenAborted(t *testing.T) {
	f := startFixture(t, Config{})
	c, value := f.connect(), strings.Repeat("v", unmeteredBufferSize/2)
	c.runScript(authenticate + "MULTI => +OK\nSET a " + value + " => +QUEUED")
	share := f.Service.Budget.WriteBuffers.GetTokenShare(f.Admin.Name())
	held := budget.Reservation{Share: share}
	testutil.RequireNoError(t, held.Resize(noWait, kv.MaxValueSize))
	fillShare(t, share)
	fillerSize := share.ReservedBytes.Load() - kv.MaxValueSize
	// A stalled transfer gives way only to a waiter.
	defer held.AbortOnStall(&budget.ProgressClock{}, 0, held.Release)()
	c.runScript("SET b " + value + " => +QUEUED\nGET a => -ERR invalid_request...")
	c.runScript(strings.Repeat("SET c "+value+" => +QUEUED\n", 3))
	if size := share.ReservedBytes.Load() - fillerSize; size != 0 {
		t.Errorf("the aborted block holds %d bytes, expected none", size)
	}
	c.runScript("EXEC => -EXECABORT...")
}

func TestMultiDoesNotWaitForTheMemoryOfItsOwnInput(t *testing.T) {
	f := startFixture(t, Config{})
	share := f.Service.Budget.WriteBuffers.GetTokenShare(f.Admin.Name())
	fillers := make([]budget.Reservation, 8)
	for i := range fillers {
		fillers[i].Share = share
		testutil.RequireNoError(t, fillers[i].Resize(noWait, kv.MaxValueSize))
		defer fillers[i].Release()
	}
	// The first tier now has space for the input, but not also for its copy in the block.
	testutil.RequireNoError(t, fillers[0].Resize(noWait, kv.MaxValueSize-2*unmeteredBufferSize))
	f.connect().runScript(authenticate + "MULTI => +OK\nSET a " + strings.Repeat("v", unmeteredBufferSize) +
		" => +QUEUED\nEXEC => *[+OK]")
}

func TestAnonymousReadsDoNotRefuseATokensReply(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *fixture, c *testClient) {
		large := strings.Repeat("v", 2*unmeteredBufferSize)
		f.putPairs("k", large)
		fillShare(t, f.Service.Budget.Reads)
		c.runScript(authenticate + "GET k => " + large)
	})
}

func TestLargeRequestWaitsForTheBudget(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	held := budget.Reservation{Share: f.Service.Budget.Reads}
	testutil.RequireNoError(t, held.Resize(noWait, kv.MaxValueSize))
	fillShare(t, held.Share)
	// A stalled transfer gives way only to a waiter.
	defer held.AbortOnStall(&budget.ProgressClock{}, 0, held.Release)()
	f.connect().runScript("EXISTS" + strings.Repeat(" "+strings.Repeat("k", 1000), 100) + " => :0")
}

func TestScansOfAnOpenReadEndWithTheToken(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	s := f.server.newSession()
	testutil.RequireNoError(t, s.authenticateToken([]byte(
		f.CreateToken(apitypes.Token{Name: "reader", ReadPrefixes: []string{""}}))))
	defer s.closeRead()
	scan := []byte(encodeRequest("DBSIZE"))
	s.executeRequest(scan)
	_, err := f.Service.RevokeToken(t.Context(), f.Admin, "reader")
	testutil.RequireNoError(t, err)
	if s.executeRequest(scan); !s.isClosing {
		t.Errorf("replies = %q, expected the end of the connection", s.reply.data)
	}
}

func TestScansOfOneTokenExpireNoCursorOfAnother(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	var pairs []string
	for i := range minScanCount + 1 {
		pairs = append(pairs, fmt.Sprintf("k%04d", i), "")
	}
	f.putPairs(pairs...)
	startScan := func(s *session) (cursor string) {
		defer s.reply.discardAll()
		s.executeRequests([]byte(encodeRequest("SCAN", "0", "MATCH", "k*x")))
		return strings.Fields(string(s.reply.data))[2]
	}
	anonymous, admin := f.server.newSession(), f.server.newSession()
	admin.caller = f.Admin
	cursor := startScan(admin)
	for range 2 * cursorsPerGeneration {
		startScan(anonymous)
	}
	admin.executeRequests([]byte(encodeRequest("SCAN", cursor)))
	if !strings.Contains(string(admin.reply.data), "k1000") {
		t.Errorf("reply = %q, expected the last key", admin.reply.data)
	}
}
