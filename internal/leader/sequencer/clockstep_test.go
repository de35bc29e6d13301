package sequencer

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func buildRollbackToIndex(index uint64) txn.Request {
	return buildPublication(txn.Publication{Intent: &txn.Intent{Target: strconv.FormatUint(index, 10)}})
}

func (h *harness) requireAppKeys(expected ...string) {
	h.Helper()
	var keys []string
	for _, item := range h.listItems("app/") {
		keys = append(keys, string(item.Key))
	}
	if !slices.Equal(keys, expected) {
		h.Fatalf("keys = %q, expected %q", keys, expected)
	}
}

func TestRollbackRestoresNoExpiredValueAfterWallTimeStepsBack(t *testing.T) {
	for name, hasElection := range map[string]bool{"within a term": false, "between two terms": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.wallOffset = 1000 * time.Hour
			permanent := kv.Op{Key: []byte("app/permanent")}
			expired := kv.Op{Key: []byte("app/expired"), ExpiresAt: h.getTime().Add(5 * time.Second).Wall}
			pending := kv.Op{Key: []byte("app/pending"), ExpiresAt: h.getTime().Add(time.Minute).Wall}
			publish := func(puts ...kv.Op) uint64 {
				return h.expectCode(buildPublication(txn.Publication{}, puts...), "").Index
			}
			// The first rollback leaves a copy of each value in an undo record, which expiry does not remove.
			target := publish(expired, pending, permanent, buildExpiringPut("app/ttl", time.Minute))
			publish(permanent)
			h.expectCode(buildRollbackToIndex(target), "")
			h.runFor(6 * time.Second)
			h.requireAppKeys("app/pending", "app/permanent", "app/ttl")
			publish(permanent)

			if h.wallOffset -= time.Hour; hasElection {
				h.electLeader(h.core.term + 1)
			}
			h.runFor(time.Second)
			h.electLeader(h.core.term + 1) // The step must outlast the leader that saw it.
			h.expectCode(buildRollbackToIndex(target), "")
			h.requireAppKeys("app/pending", "app/permanent", "app/ttl")

			// A value that is written after the step has not expired, although its deadline is the same.
			target = publish(expired, permanent)
			publish(permanent)
			h.expectCode(buildRollbackToIndex(target), "")
			h.requireAppKeys("app/expired", "app/permanent")
		})
	}
}

func TestExpiredTokenStaysExpiredAfterWallTimeStepsBack(t *testing.T) {
	for name, hasElection := range map[string]bool{"within a term": false, "between two terms": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.wallOffset = 1000 * time.Hour
			h.runFor(time.Second)
			lifetimes := map[string]time.Duration{"expired": 5 * time.Second, "pending": time.Minute, "permanent": 0}
			for secret, lifetime := range lifetimes {
				token := system.Token{Name: secret, SecretHash: system.HashSecret(secret), WritePrefixes: []string{""}}
				token.SetLifetime(h.getTime().GetWallTime(), lifetime)
				h.writeOps(system.Tokens.Put(token.SecretHash, token))
			}
			h.runFor(10 * time.Second)
			for range 2 {
				if h.wallOffset -= time.Hour; hasElection {
					h.electLeader(h.core.term + 1)
				}
				h.runFor(time.Second)
				for secret, expected := range map[string]errcode.Code{
					"expired": errcode.Unauthenticated, "pending": "", "permanent": "",
				} {
					h.expectCode(txn.Request{Token: secret, Ops: []kv.Op{{Key: []byte("key")}}}, expected)
					if token, _ := system.Authenticate(h.state, secret); token.GetLifetime() != lifetimes[secret] {
						t.Errorf("%s lasts %v, expected %v", secret, token.GetLifetime(), lifetimes[secret])
					}
				}
			}
		})
	}
}
