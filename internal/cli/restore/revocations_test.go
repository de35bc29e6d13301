package restore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

// readVersion1Backup returns a backup that the first release wrote. It has the key
// "k", the tokens admin, bot and keep, the voter v1 and the sites s1 and s2.
func readVersion1Backup(t *testing.T) (content []byte, saved *AccessState) {
	t.Helper()
	content, err := os.ReadFile("testdata/version1.backup")
	testutil.RequireNoError(t, err)
	saved, _, err = ReadBackupAccess(bytes.NewReader(content), "later")
	testutil.RequireNoError(t, err)
	return content, saved
}

func TestPlanChoosesTokens(t *testing.T) {
	content, saved := readVersion1Backup(t)
	deriveState := func(indexOffset int, keptNames ...string) *AccessState {
		state := *saved
		state.Index = uint64(int(saved.Index) + indexOffset)
		state.tokens = slices.DeleteFunc(slices.Clone(saved.tokens), func(token system.Token) bool {
			return !slices.Contains(keptNames, token.Name)
		})
		return &state
	}
	revoked, unrelated := deriveState(2, "admin", "keep"), deriveState(9)
	unrelated.voters = nil
	recreated := deriveState(2, "admin", "bot", "keep")
	for i := range recreated.tokens {
		recreated.tokens[i].WritePrefixes = nil
	}
	// A vouch has lost the revocation of bot.
	branched := deriveState(1000, "admin", "bot", "keep")
	branched.History, branched.restores = 20, map[uint64]system.Restore{
		20: {BackupIndex: saved.Index, FirstIndex: branched.Index, IsVouch: true},
	}
	tests := []struct {
		name     string
		options  Options
		expected []string
	}{
		{"no later state", Options{}, nil},
		{"no later state, one token kept", Options{KeptTokens: []string{"admin"}}, []string{"admin"}},
		{"trusted", Options{TrustBackup: true, RevokedTokens: []string{"keep"}}, []string{"admin", "bot"}},
		{"newest counts", Options{LaterStates: []*AccessState{saved, revoked, saved}}, []string{"admin", "keep"}},
		{"same secret with fewer rights", Options{LaterStates: []*AccessState{recreated}}, []string{"admin", "keep"}},
		{"lost state", Options{LaterStates: []*AccessState{revoked, branched}}, []string{"admin", "keep"}},
		{"older state", Options{LaterStates: []*AccessState{deriveState(-1, "admin")}}, nil},
		{"other cluster", Options{LaterStates: []*AccessState{unrelated, revoked}}, []string{"admin", "keep"}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			plan, err := CreatePlan(bytes.NewReader(content), test.options, saved.Time)
			if test.expected == nil != errors.Is(err, ErrNoAdministrator) {
				t.Fatalf("error = %v, expected the tokens %q", err, test.expected)
			}
			var actual []string
			for _, token := range plan.Tokens {
				actual = append(actual, token.Name)
			}
			if !slices.Equal(actual, test.expected) {
				t.Errorf("tokens = %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestPlanKeepsBothSecretsOfARotatedToken(t *testing.T) {
	content, saved := readVersion1Backup(t)
	later := *saved
	later.tokens = slices.Clone(saved.tokens)
	isBot := func(token system.Token) bool { return token.Name == "bot" }
	previous := &later.tokens[slices.IndexFunc(later.tokens, isBot)]
	rotated := *previous
	rotated.SecretHash, rotated.CreatedAt = system.HashSecret("rotated"), saved.Time
	previous.IsPrevious, previous.ExpiresAt = true, saved.Time.AddDate(0, 0, 1)
	later.tokens = append(later.tokens, rotated)
	expected := slices.Clone(later.tokens)
	later.tokens = append(later.tokens, system.Token{Name: "newer", SecretHash: system.HashSecret("newer")})

	plan, err := CreatePlan(bytes.NewReader(content), Options{LaterStates: []*AccessState{&later}}, saved.Time)
	testutil.RequireNoError(t, err)
	planned := AccessState{tokens: plan.Tokens}
	if len(plan.Tokens) != len(expected) || !slices.Equal(plan.RotatedTokens, []string{"bot"}) ||
		slices.ContainsFunc(expected, func(token system.Token) bool { return !planned.acceptsToken(token) }) {
		t.Errorf("tokens = %+v with %q rotated, expected %+v with bot rotated", plan.Tokens, plan.RotatedTokens,
			expected)
	}
}

func TestVersion1BackupRestoresBeyondTheLaterState(t *testing.T) {
	content, later := readVersion1Backup(t)
	later.History, later.Index = 1e12, 5e13+1000 // An earlier restore had a clock in the future.
	later.retiredSites = []system.Site{{Name: "s2", Retired: true}}
	plan, err := CreatePlan(bytes.NewReader(content), Options{LaterStates: []*AccessState{later}},
		later.Time.Add(time.Second))
	testutil.RequireNoError(t, err)
	directory := filepath.Join(t.TempDir(), "store")
	testutil.RequireNoError(t, plan.createStore(directory, bytes.NewReader(content)))
	restored, err := store.Open(store.Options{Directory: directory, Voter: true})
	testutil.RequireNoError(t, err)
	defer restored.Close()
	view := restored.Acquire()
	defer view.Release()

	if index := view.Position().Index; index <= later.Index {
		t.Errorf("first index = %d, expected over %d", index, later.Index)
	}
	if item, _ := view.GetItem(kv.User, []byte("k")); string(item.Value) != "v" || item.ModIndex != 2 {
		t.Errorf("item = %+v, expected the value v from index 2", item)
	}
	sites, err := system.Sites.List(view)
	if err != nil || len(sites) != 2 || sites[0].Retired || !sites[1].Retired {
		t.Errorf("sites = %+v, error = %v, expected s1 and a retired s2", sites, err)
	}
}

func TestPlanKeepsTheAddressOfARemovedVoter(t *testing.T) {
	content, later := readVersion1Backup(t)
	earlier := system.Revocation{FormerAddress: "127.0.0.2:7400"}
	op := earlier.Extend(system.Site{Name: "v0", Address: "127.0.0.1:7400"}, later.Time)
	testutil.RequireNoError(t, later.collectRecord(kv.System, kv.Item{Key: op.Key, Value: op.Value}))
	plan, err := CreatePlan(bytes.NewReader(content), Options{LaterStates: []*AccessState{later}}, later.Time)
	testutil.RequireNoError(t, err)
	if !slices.ContainsFunc(plan.buildRecords(), func(item kv.Item) bool { return bytes.Equal(item.Value, op.Value) }) {
		t.Errorf("the plan's records lack the revocation %s", op.Value)
	}
}

func TestSecretThatALaterStateHasReplacedStaysRevoked(t *testing.T) {
	// Each letter is a secret, in the order of creation. The backup has "a".
	buildState := func(hashes string) *AccessState {
		state := &AccessState{}
		for _, hash := range hashes {
			state.tokens = append(state.tokens,
				system.Token{Name: "app", SecretHash: string(hash), CreatedAt: time.Unix(int64(hash), 0)})
		}
		return state
	}
	for _, test := range []struct{ newest, lost, expected string }{
		{"c", "b", "c"}, {"b", "c", "c"}, {"bc", "b", "bc"}, {"a", "b", "b"}, {"a", "ab", "ab"},
	} {
		plan := &Plan{LaterState: buildState(test.newest), LostStates: []*AccessState{buildState(test.lost)}}
		saved := buildState("a")
		var hashes []byte
		for _, secret := range plan.listLaterSecrets(saved.tokens[0], saved) {
			hashes = append(hashes, secret.SecretHash...)
		}
		if slices.Sort(hashes); string(slices.Compact(hashes)) != test.expected {
			t.Errorf("secrets = %q for %+v", hashes, test)
		}
	}
}

// The backup is at index 20, and a vouch has continued from index 10.
func TestPlanKeepsWhatABackupOfLostWritesHasRevoked(t *testing.T) {
	// Each letter of hashes is a secret, in the order of creation.
	buildState := func(index uint64, hashes string, siteIndex uint64, prefixes string) *AccessState {
		state := newAccessState("test")
		state.Index, state.voters = index, []system.Site{{Name: "v1"}}
		for _, hash := range hashes {
			state.tokens = append(state.tokens,
				system.Token{Admin: true, SecretHash: string(hash), CreatedAt: time.Unix(int64(hash), 0)})
		}
		op := system.Sites.Put("shop", system.Site{Name: "shop", IsFollower: true, Prefixes: strings.Fields(prefixes)})
		item := kv.Item{Key: op.Key, Value: op.Value, ModIndex: siteIndex}
		testutil.RequireNoError(t, state.collectRecord(kv.System, item))
		return state
	}
	for _, row := range []struct {
		saved, later                  *AccessState
		expectedSecret, expectedScope string
	}{
		{buildState(20, "b", 15, "x/"), buildState(110, "a", 5, "x/ y/"), "b", "x/"},
		{buildState(20, "b", 15, "x/ y/"), buildState(110, "a", 5, "x/"), "b", "x/ y/"},
		{buildState(20, "b", 15, "x/ y/"), buildState(110, "c", 105, "x/1/ z/"), "c", "x/1/"},
		{buildState(20, "b", 15, "x/"), buildState(110, "a", 105, ""), "b", "x/"},
		{buildState(20, "a", 15, "x/"), buildState(110, "c", 105, "y/"), "c", "y/"},
		{buildState(20, "a", 5, "x/"), buildState(110, "a", 105, "x/ y/"), "a", "x/ y/"},
	} {
		row.later.History, row.later.restores[2] = 2, system.Restore{BackupIndex: 10, FirstIndex: 100, IsVouch: true}
		plan := &Plan{LaterState: row.later}
		plan.Backup.Header = row.saved.Header
		testutil.RequireNoError(t, plan.chooseAccess(row.saved, Options{}))
		scope := strings.Join(plan.Scopes["shop"], " ")
		if len(plan.Tokens) != 1 || plan.Tokens[0].SecretHash != row.expectedSecret || scope != row.expectedScope {
			t.Errorf("tokens = %+v and scope = %q, expected %q and %q", plan.Tokens, scope, row.expectedSecret,
				row.expectedScope)
		}
		row.later.Index++ // The voter's own state is a little newer.
		existing := *row.later
		row.later.Index--
		testutil.RequireNoError(t, plan.checkRevocations(&existing))
	}
}

func TestPlanKeepsTheLaterScopeOfASiteOfFollowers(t *testing.T) {
	buildState := func(prefixes ...string) *AccessState {
		state := newAccessState("test")
		op := system.Sites.Put("shop", system.Site{Name: "shop", IsFollower: true, Prefixes: prefixes})
		testutil.RequireNoError(t, state.collectRecord(kv.System, kv.Item{Key: op.Key, Value: op.Value}))
		return state
	}
	later := buildState("routes/")
	plan := &Plan{LaterState: later}
	plan.chooseScopes(buildState("routes/", "secret/"))
	expected := system.Sites.Put("shop", later.followerSites[0]).Value
	if !slices.ContainsFunc(plan.buildRecords(), func(item kv.Item) bool { return bytes.Equal(item.Value, expected) }) {
		t.Errorf("the plan's records lack %s", expected)
	}
	if len(later.sites) > 0 {
		t.Errorf("sites with an address = %v, expected none", later.sites)
	}
}

func TestPlanIsRefusedWhereTheVoterHasNarrowedAScope(t *testing.T) {
	content, saved := readVersion1Backup(t)
	deriveState := func(indexOffset uint64, prefixes ...string) *AccessState {
		state := *saved
		state.Index += indexOffset
		state.followerSites = []system.Site{{Name: "shop", IsFollower: true, Prefixes: prefixes}}
		return &state
	}
	for _, row := range []struct {
		planned, existing []string
		isRefused         bool
	}{
		{[]string{"routes/", "secrets/"}, []string{"routes/"}, true},
		{[]string{"routes/"}, []string{"routes/shop/"}, true},
		{nil, []string{"routes/"}, true},
		{[]string{"routes/"}, []string{"routes/"}, false},
		{[]string{"routes/"}, []string{"routes/", "secrets/"}, false},
		{[]string{"routes/"}, nil, false},
	} {
		options := Options{LaterStates: []*AccessState{deriveState(1, row.planned...)}}
		plan, err := CreatePlan(bytes.NewReader(content), options, saved.Time)
		testutil.RequireNoError(t, err)
		plan.chooseScopes(deriveState(0, row.planned...))
		if err := plan.checkRevocations(deriveState(2, row.existing...)); (err != nil) != row.isRefused {
			t.Errorf("%+v: error = %v", row, err)
		}
	}
}

func TestPlanLeavesOutAnAddedLearner(t *testing.T) {
	content, later := readVersion1Backup(t)
	founder := later.voters[0]
	rejoining, added := system.Site{Name: "v2", Address: "v2:7400"}, system.Site{Name: "v3", Address: "v3:7400"}
	op := system.VoterSets.Put("", system.VoterSet{
		Voters: []system.Site{founder, rejoining, added}, AddedLearners: []string{"v3"},
		RejoiningLearners: []string{"v2"},
	})
	testutil.RequireNoError(t, later.collectRecord(kv.System, kv.Item{Key: op.Key, Value: op.Value}))
	for _, row := range []struct{ option, expected []system.Site }{
		{nil, []system.Site{founder, rejoining}},
		{[]system.Site{founder, added}, []system.Site{founder, added}},
	} {
		options := Options{LaterStates: []*AccessState{later}, Voters: row.option}
		plan, err := CreatePlan(bytes.NewReader(content), options, later.Time)
		testutil.RequireNoError(t, err)
		if !slices.EqualFunc(plan.Voters, row.expected, system.Site.Equal) || len(plan.DroppedVoters) != 1 {
			t.Errorf("voters = %v without %v, expected %v without one", plan.Voters, plan.DroppedVoters, row.expected)
		}
	}
}
