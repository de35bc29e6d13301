package system

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

func TestRevocationOfAllNodesCoversAnEarlierReceipt(t *testing.T) {
	state := kvtest.Model{}.ApplyOps(2,
		[]kv.Op{Revocations.Put(AllNodes, Revocation{Name: AllNodes, IssuedBefore: backupTime})})
	receipt := RevocationReceipt{Credentials: []RevokedCredential{
		{Name: "earlier", IssuedBefore: backupTime.Add(-time.Hour)},
		{Name: "later", IssuedBefore: backupTime.Add(time.Hour)},
		{Name: "retired", IsRetired: true},
	}}
	lost, err := receipt.ListLost(state)
	if err != nil || len(lost) != 2 || lost[0].Name != "later" || lost[1].Name != "retired" {
		t.Errorf("lost = %v with error %v, expected the later revocation and the retirement", lost, err)
	}
}

func TestRepeatedGracePeriodKeepsTheLifetimeOfAToken(t *testing.T) {
	for _, lifetime := range []time.Duration{0, 720 * time.Hour} {
		token := Token{Name: "app", SecretHash: "hash"}
		token.SetLifetime(backupTime, lifetime)
		state := kvtest.Model{}.ApplyOps(2, []kv.Op{Tokens.Put("hash", token)})
		revoked := RevokedCredential{SecretHash: "hash", CreatedAt: token.CreatedAt}
		for i := range 2 {
			revoked.ExpiresAt = token.CreatedAt.Add(time.Hour >> i)
			op, isNeeded, err := revoked.BuildOp(state)
			if err != nil || !isNeeded {
				t.Fatalf("isNeeded = %t with error %v, expected an operation", isNeeded, err)
			}
			state = state.ApplyOps(uint64(3+i), []kv.Op{op})
		}
		token, _, err := Tokens.Get(state, "hash")
		if err != nil || !token.ExpiresAt.Equal(revoked.ExpiresAt) || token.GetLifetime() != lifetime {
			t.Errorf("token = %+v with error %v, expected the end %v and the lifetime %v",
				token, err, revoked.ExpiresAt, lifetime)
		}
	}
}
