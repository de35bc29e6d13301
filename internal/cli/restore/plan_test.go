package restore

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

var backupTime = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

func TestLoadPlanRefusesModifiedAndExpiredPlans(t *testing.T) {
	plan := &Plan{CreatedAt: backupTime, History: 777, Voters: []system.Site{{Name: "voter-1"}}}
	plan.ID = plan.computeID()
	tests := []struct {
		name    string
		content []byte
		age     time.Duration
		isValid bool
	}{
		{"unmodified", plan.Encode(), time.Hour, true},
		{"other line endings", bytes.ReplaceAll(plan.Encode(), []byte("\n"), []byte("\r\n")), 0, true},
		{"modified", bytes.Replace(plan.Encode(), []byte("voter-1"), []byte("voter-2"), 1), 0, false},
		{"empty", nil, 0, false},
		{"expired", plan.Encode(), planLifetime + time.Second, false},
		{"from the future", plan.Encode(), -time.Hour, false},
	}
	for _, test := range tests {
		path := filepath.Join(t.TempDir(), "plan.json")
		if err := os.WriteFile(path, test.content, 0o600); err != nil {
			t.Fatal(err)
		}
		if loaded, err := LoadPlan(path, backupTime.Add(test.age)); (err == nil) != test.isValid ||
			test.isValid && loaded.computePosition() != plan.computePosition() {
			t.Errorf("%s: plan %+v, error %v", test.name, loaded, err)
		}
	}
}

func TestRevokedSecretIsNotAddedAgain(t *testing.T) {
	plan, saved := &Plan{}, []system.Token{{Name: "admin", SecretHash: system.HashSecret("leaked"), Admin: true}}
	options := Options{RevokedTokens: []string{"admin"}, AdminSecret: "leaked"}
	if err := plan.chooseTokens(&AccessState{tokens: saved}, options); err == nil {
		t.Errorf("tokens are %+v, expected an error for the lack of an administrator", plan.Tokens)
	}
}
