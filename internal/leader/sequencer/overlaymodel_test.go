package sequencer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// The model's time advances only by whole hours, between rounds of concurrent requests. Every deadline
// lies between two hours, so no outcome depends on the moment of a commit within its round.

// modelValue is absent if its text is empty. It is permanent if endHour is 0, and otherwise gone from that hour.
type modelValue struct {
	text    string
	endHour int
}

// modelKey is the two values of docs/ownership.md.
type modelKey struct {
	entry, temporary   modelValue
	isTemporaryVisible bool
}

func (k modelKey) showsTemporary() bool {
	return k.temporary.text != "" && (k.entry.text == "" || k.isTemporaryVisible)
}

type modelRollout struct {
	id         uint64
	selectors  []string
	isFinished bool
	endHour    int
	// staged holds the next entry of each key that differs, which is absent for a dropped one.
	staged map[string]modelValue
}

// overlayModel replays the requests in the order of the log, and says what each site must see.
type overlayModel struct {
	*harness
	random *rand.Rand
	hour   int
	keys   map[string]modelKey
	// rings holds the label ring of each site. All sites but site-1 are in Europe.
	rings   map[string]string
	rollout *modelRollout
	// overrides holds the values of each selector.
	overrides map[string]map[string]string
	// steps holds, by request ID, what the request does to the model, and whether that is a conflict.
	steps         map[string]func(index uint64) (isConflict bool)
	replayedCount int
	valueSize     int
	eventCounts   map[string]int
}

var (
	modelSites     = []string{"canary-1", "paris", "site-1"}
	modelSelectors = []string{canaries, europe, "ring=late", "site=paris", "site=site-1"}
)

const modelKeyCount = 12

func (m *overlayModel) isSelected(site, selector string) bool {
	return selector == "site="+site || selector == "ring="+m.rings[site] || selector == europe && site != "site-1"
}

func (m *overlayModel) predictSite(site string) map[string]string {
	values := map[string]string{}
	seesRollout := m.rollout != nil && site != "" && (m.rollout.isFinished ||
		slices.ContainsFunc(m.rollout.selectors, func(selector string) bool { return m.isSelected(site, selector) }))
	for i := range modelKeyCount {
		name := formatModelKey(i)
		key := m.keys[name]
		if !key.showsTemporary() && seesRollout {
			if staged, isStaged := m.rollout.staged[name]; isStaged {
				key.entry, key.isTemporaryVisible = staged, false
			}
		}
		if values[name] = key.entry.text; key.showsTemporary() {
			values[name] = key.temporary.text
		}
		for _, selector := range modelSelectors { // Those of sites come last, and so win.
			if value := m.overrides[selector][name]; value != "" && site != "" && m.isSelected(site, selector) {
				values[name] = value
			}
		}
	}
	maps.DeleteFunc(values, func(_, value string) bool { return value == "" })
	return values
}

func (m *overlayModel) hasTie() bool {
	for _, site := range modelSites {
		isOverridden := map[string]bool{}
		for selector, values := range m.overrides {
			for name := range values {
				if !strings.HasPrefix(selector, "site=") && m.isSelected(site, selector) {
					if isOverridden[name] {
						return true
					}
					isOverridden[name] = true
				}
			}
		}
	}
	return false
}

func formatModelKey(i int) string { return fmt.Sprintf("app/%d/%d", i/4, i%4) }

func (m *overlayModel) drawKey() string { return formatModelKey(m.random.IntN(modelKeyCount)) }

func (m *overlayModel) drawSelector() string {
	return modelSelectors[m.random.IntN(len(modelSelectors))]
}

func (m *overlayModel) drawValue(isExpiring bool) modelValue {
	value := modelValue{text: strings.Repeat(string(rune('a'+m.random.IntN(3))), m.valueSize)}
	if isExpiring {
		value.endHour = m.hour + 1 + m.random.IntN(3)
	}
	return value
}

func buildModelPut(name string, value modelValue) kv.Op {
	op := kv.Op{Key: []byte(name), Value: []byte(value.text)}
	if value.endHour != 0 {
		op.ExpiresAt = int64(time.Duration(value.endHour)*time.Hour - time.Hour/4)
	}
	return op
}

func (m *overlayModel) setEntry(name string, entry modelValue) {
	m.keys[name] = modelKey{entry: entry, temporary: m.keys[name].temporary}
}

// withdrawKey is the effect on the rollout of a deletion or a permanent put.
func (m *overlayModel) withdrawKey(name string) {
	if m.rollout != nil {
		if _, isStaged := m.rollout.staged[name]; isStaged {
			m.eventCounts["withdrawal"]++
		}
		delete(m.rollout.staged, name)
	}
}

func (m *overlayModel) drawWrite() (txn.Request, func(uint64) bool) {
	name, permanent, temporary := m.drawKey(), m.drawValue(false), m.drawValue(true)
	switch kind := m.random.IntN(10); {
	case kind < 2:
		return txn.Request{Ops: []kv.Op{buildModelPut(name, permanent)}}, func(uint64) bool {
			m.setEntry(name, permanent)
			m.withdrawKey(name)
			return false
		}
	case kind < 7:
		isImport := kind < 5
		request := txn.Request{Ops: []kv.Op{buildModelPut(name, temporary)}, KeepsPermanentKeys: isImport}
		return request, func(uint64) bool {
			entry := m.keys[name].entry
			isHidden := entry.text != "" && entry.endHour == 0
			if isHidden && !isImport {
				m.Errorf("a temporary put replaced the permanent entry of %s", name)
			}
			m.keys[name] = modelKey{entry: entry, temporary: temporary, isTemporaryVisible: !isHidden}
			return false
		}
	}
	op := kv.Op{Kind: kv.Delete, Key: []byte(name)}
	if m.random.IntN(3) == 0 {
		op = kv.DeletePrefix(kv.User, []byte(name[:len(name)-1]))
	}
	return txn.Request{Ops: []kv.Op{op}}, func(uint64) bool {
		for i := range modelKeyCount {
			if name := formatModelKey(i); op.Range().Contains([]byte(name)) {
				delete(m.keys, name)
				m.withdrawKey(name)
			}
		}
		return false
	}
}

func (m *overlayModel) drawPublication() (txn.Request, func(uint64) bool) {
	input, isDirect, selector := map[string]modelValue{}, m.random.IntN(5) == 0, m.drawSelector()
	var puts []kv.Op
	for i := range modelKeyCount {
		if name := formatModelKey(i); m.random.IntN(4) > 0 {
			input[name] = m.drawValue(m.random.IntN(4) == 0)
			puts = append(puts, buildModelPut(name, input[name]))
		}
	}
	request := buildStart(fmt.Sprint("v", len(m.steps)), selector, puts...)
	request.Publication.Intent.Confirmed.All, request.Overlay.RevertAfter = true, time.Hour*3/2
	if isDirect {
		request.Overlay = nil
	}
	return request, func(index uint64) bool {
		if m.rollout != nil {
			return true
		}
		staged := map[string]modelValue{}
		for i := range modelKeyCount {
			name := formatModelKey(i)
			if key := m.keys[name]; input[name] != key.entry || key.entry.text != "" && key.showsTemporary() {
				staged[name] = input[name]
			}
		}
		if m.rollout = (&modelRollout{index, []string{selector}, false, m.hour + 2, staged}); isDirect {
			m.applyRollout()
		}
		return false
	}
}

func (m *overlayModel) applyRollout() {
	for name, entry := range m.rollout.staged {
		m.setEntry(name, entry)
	}
	m.rollout = nil
}

func (m *overlayModel) drawRolloutChange() (txn.Request, func(uint64) bool) {
	named := m.rollout
	action := []txn.OverlayAction{txn.PromoteRollout, txn.PromoteRollout, txn.FinishRollout, txn.FinishRollout,
		txn.AbortRollout}[m.random.IntN(5)]
	var selectors []string
	if action == txn.PromoteRollout && m.random.IntN(3) > 0 {
		selectors = []string{m.drawSelector()}
	}
	return buildRolloutChange(action, named.id, selectors...), func(uint64) bool {
		isCurrent := m.rollout == named
		switch {
		case action == txn.AbortRollout && isCurrent:
			m.rollout, named.isFinished = nil, false
			m.eventCounts["abort"]++
		case action == txn.AbortRollout:
			return named.isFinished
		case action == txn.FinishRollout:
			named.isFinished = named.isFinished || isCurrent
			return !named.isFinished
		case !isCurrent || named.isFinished:
			return true
		default:
			named.selectors, named.endHour = append(named.selectors, selectors...), m.hour+2
		}
		return false
	}
}

func (m *overlayModel) drawOverride() (txn.Request, func(uint64) bool) {
	selector, name := m.drawSelector(), m.drawKey()
	var ops []kv.Op
	switch m.random.IntN(5) {
	case 0:
		ops = []kv.Op{{Kind: kv.Delete, Key: []byte(name)}}
	case 1, 2:
		ops = []kv.Op{buildModelPut(name, m.drawValue(false))}
	default:
		ops = []kv.Op{kv.DeletePrefix(kv.User, []byte(name[:len("app/")+2*m.random.IntN(2)]))}
		for range m.random.IntN(5) {
			ops = append(ops, buildModelPut(m.drawKey(), m.drawValue(false)))
		}
	}
	return buildOverride(selector, ops...), func(uint64) bool {
		previous, next := m.overrides[selector], map[string]string{}
		maps.Copy(next, previous)
		for _, op := range ops {
			maps.DeleteFunc(next, func(name, _ string) bool { return op.Range().Contains([]byte(name)) })
			if op.Kind == kv.Put {
				next[string(op.Key)] = string(op.Value)
			}
		}
		if m.overrides[selector] = next; !m.hasTie() {
			return false
		}
		m.overrides[selector] = previous
		m.eventCounts["tie"]++
		return true
	}
}

func (m *overlayModel) drawLabelChange() (txn.Request, func(uint64) bool) {
	site, ring := modelSites[m.random.IntN(len(modelSites))], []string{"", "canary", "late"}[m.random.IntN(3)]
	region := map[bool]string{true: "europe"}[site != "site-1"]
	return txn.Request{Ops: []kv.Op{buildSiteOp(site, region, ring)}}, func(uint64) bool {
		if m.rings[site] = ring; m.hasTie() {
			m.Errorf("label ring=%s of %s made two overrides tie", ring, site)
		}
		return false
	}
}

func (m *overlayModel) drawRequest() txn.Request {
	draw := m.drawWrite
	switch kind := m.random.IntN(20); {
	case kind < 1, kind < 8 && m.rollout == nil:
		draw = m.drawPublication
	case kind < 4:
		draw = m.drawRolloutChange
	case kind >= 16:
		draw = m.drawOverride
	case kind >= 14:
		draw = m.drawLabelChange
	}
	request, step := draw()
	request.ID = fmt.Sprint("request-", len(m.steps))
	m.steps[request.ID] = step
	return request
}

// runRound submits a few requests shortly after one another, and repeats them across an election.
func (m *overlayModel) runRound() {
	requests, submissions := []txn.Request{}, []*Submission{}
	for range 1 + m.random.IntN(4) {
		requests = append(requests, m.drawRequest())
		submissions = append(submissions, m.submitRequest(requests[len(requests)-1]))
		m.runFor(time.Duration(m.random.IntN(30)) * time.Millisecond)
	}
	if m.random.IntN(8) == 0 {
		m.replaceLeader()
	}
	for i, submission := range submissions {
		reply := m.awaitReply(submission)
		if errors.Is(reply.Err, ErrNotLeader) || m.random.IntN(10) == 0 {
			reply = m.awaitReply(m.submitRequest(requests[i]))
		}
		// A refusal is not logged, so the model cannot tell in which state it was decided.
		request, code := &requests[i], errcode.Of(reply.Err)
		isRefusable := code == errcode.GuardFailed && request.Overlay == nil && request.Ops[0].ExpiresAt != 0 ||
			code == errcode.ConditionFailed && request.Ops[0].Space == kv.System ||
			code == errcode.InvalidRequest && strings.Contains(reply.Err.Error(), "matches none")
		if reply.Err != nil && !isRefusable {
			m.Fatalf("%s: %v", request.ID, reply.Err)
		}
	}
}

func (m *overlayModel) replayTransaction(transaction *blocktest.AppliedTransaction) {
	switch step := m.steps[transaction.RequestID]; {
	case step != nil:
		if isConflict := step(transaction.Index); isConflict != transaction.ConditionFailed {
			m.Fatalf("%s is a conflict: %t, expected %t", transaction.RequestID, !isConflict, isConflict)
		}
		m.steps[transaction.RequestID] = func(uint64) bool {
			m.Fatalf("%s was logged twice", transaction.RequestID)
			return false
		}
	case !transaction.Modifies || transaction.Author == ExpiryAuthor:
	case transaction.Author == audit.ClusterAuthor && !m.rollout.isFinished && m.hour >= m.rollout.endHour:
		m.rollout = nil
		m.eventCounts["timeout"]++
	case transaction.Author == "writer" && m.rollout.isFinished:
		m.applyRollout()
		m.eventCounts[fmt.Sprint("completion, staged: ", transaction.Staged != nil)]++
	default:
		m.Fatalf("unexpected transaction at index %d by %s", transaction.Index, transaction.Author)
	}
}

func (m *overlayModel) compareSites() {
	for ; m.replayedCount < len(m.transactions); m.replayedCount++ {
		m.replayTransaction(&m.transactions[m.replayedCount])
	}
	formatSite := func(values map[string]string) (lines []string) {
		for _, name := range slices.Sorted(maps.Keys(values)) {
			lines = append(lines, fmt.Sprintf("%s=%.1s", name, values[name]))
		}
		return lines
	}
	overlays := m.listOverlays()
	for _, site := range append([]string{""}, modelSites...) {
		requireSameLines(m.T, fmt.Sprintf("site %q at index %d", site, m.state.Position().Index),
			formatSite(m.resolveSite(site, overlays)), formatSite(m.predictSite(site)))
	}
	var expected []string
	for _, name := range slices.Sorted(maps.Keys(m.keys)) {
		key := m.keys[name]
		values := []modelValue{key.entry, key.temporary}
		order := map[bool][]int{false: {0, 1}, true: {1, 0}}[key.showsTemporary()]
		for _, i := range order {
			if values[i].text != "" {
				expected = append(expected, fmt.Sprintf("%s=%.8x temporary=%t", name, values[i].text, i == 1))
			}
		}
	}
	requireSameLines(m.T, "visible and hidden values", formatValues(m.T, m.state, m.getTime()), expected)
}

func (m *overlayModel) advanceHour() {
	m.hour++
	removeExpired := func(value modelValue) modelValue {
		if value.endHour != 0 && value.endHour <= m.hour {
			return modelValue{}
		}
		return value
	}
	for name, key := range m.keys {
		m.keys[name] = modelKey{removeExpired(key.entry), removeExpired(key.temporary), key.isTemporaryVisible}
	}
	if m.rollout != nil {
		for name, entry := range m.rollout.staged {
			m.rollout.staged[name] = removeExpired(entry)
		}
	}
	m.skipTime(time.Duration(m.hour)*time.Hour - m.now)
	m.runFor(time.Duration(m.valueSize) * time.Second / (30 << 10)) // For a staged completion.
	if m.compareSites(); m.rollout != nil && (m.rollout.isFinished || m.hour >= m.rollout.endHour) {
		m.Fatalf("the leader has not ended rollout %+v by hour %d", m.rollout, m.hour)
	}
}

func TestSitesSeeWhatAModelOfOverlaysPredicts(t *testing.T) {
	testutil.SkipSimulationUnderRace(t)
	eventCounts := map[string]int{}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &overlayModel{
				harness: newOverlayHarness(t), random: rand.New(rand.NewPCG(seed, 0)), keys: map[string]modelKey{},
				rings: map[string]string{"canary-1": "canary"}, overrides: map[string]map[string]string{},
				steps: map[string]func(uint64) bool{}, valueSize: 1, eventCounts: eventCounts,
			}
			if m.replayedCount = len(m.transactions); seed%3 == 0 {
				m.valueSize = 30 << 10 // A publication, a completion and some overrides are then staged.
			}
			for range 120 {
				m.runRound()
				if m.compareSites(); m.random.IntN(6) == 0 {
					m.advanceHour()
				}
			}
			m.advanceHour()
			m.requireNoDeadEntries()
		})
	}
	for _, event := range []string{
		"abort", "timeout", "completion, staged: true", "completion, staged: false", "withdrawal", "tie",
	} {
		if eventCounts[event] < 10 {
			t.Errorf("event %q occurred %d times, expected at least 10", event, eventCounts[event])
		}
	}
}

func (m *overlayModel) requireNoDeadEntries() {
	m.runFor(2 * overlaySweepInterval)
	expectedCount := 0
	for _, overlay := range m.listOverlays() {
		if overlay.Kind == system.OverlayOverride && !overlay.HasEnded() {
			expectedCount += overlay.Override.KeyCount
		}
	}
	if m.rollout != nil {
		expectedCount += len(m.rollout.staged)
	}
	if m.countEntries() != expectedCount {
		m.Errorf("%d entries are stored, expected %d", m.countEntries(), expectedCount)
	}
}
