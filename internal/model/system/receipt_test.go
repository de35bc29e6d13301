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
