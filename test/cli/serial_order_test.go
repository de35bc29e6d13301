package cli_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/test/testcluster"
)

var (
	serialFirstSeed = flag.Uint64("serial.seed", 1, "first seed of TestConcurrentCommandsMatchASerialOrder")
	serialSeedCount = flag.Uint64("serial.seeds", 5, "number of seeds of TestConcurrentCommandsMatchASerialOrder")
	serialIsRacing  = flag.Bool("serial.racing", false,
		"release the commits of every round at once, so that a seed no longer determines their order")

	// serialKeys are in no rule set, in the outer one, in its guarded part t/g/, and in the nested one.
	serialKeys = strings.Fields("x y t/a t/b t/c t/g/a t/g/b t/g/c t/n/a t/n/b t/n/c")
)

const (
	serialConcurrency = 4
	// serialCommandCount keeps a scenario within the 20 versions that a prefix keeps.
	serialCommandCount = 28
	// serialLifetimeStep is the resolution, in hours, at which deadlines are compared.
	serialLifetimeStep = 100
)

// serialGate holds back the commit request of one command.
type serialGate struct {
	reportReady func() // It is called once the command has sent the request, or has exited.
	released    chan struct{}
}

// serialExecution is a command and what the cluster did with it.
type serialExecution struct {
	command   *serialCommand
	arguments []string
	result    testcluster.Result
	outcome   serialOutcome
	index     uint64
	keys      string // The keys at index.
}

// serialScenario runs the commands of one seed under a root prefix of its own.
type serialScenario struct {
	t          *testing.T
	cluster    *testcluster.Cluster
	connection *client.Client
	random     *rand.Rand
	root       string
	startTime  time.Time
	endpoints  [serialConcurrency]string
	gates      [serialConcurrency]atomic.Pointer[serialGate]
	model      serialModel
	isRacing   bool // A round releases all its commits at once.
	tagCount   int
	transcript []string
	// inputRandom varies the input of an apply without changing the other choices of a seed.
	inputRandom *rand.Rand
}

// Each round starts up to four commands, and holds back their commits until all have read the same state. Their exit
// codes, their counts and the keys at their indexes must be those of the model in some order.
func TestConcurrentCommandsMatchASerialOrder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	connection := cluster.NewClient()
	for seed := *serialFirstSeed; seed < *serialFirstSeed+*serialSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := &serialScenario{
				t: t, cluster: cluster, connection: connection, random: rand.New(rand.NewPCG(seed, 0)),
				root: fmt.Sprintf("s%d/", seed), startTime: time.Now().Truncate(time.Second), isRacing: *serialIsRacing,
				inputRandom: rand.New(rand.NewPCG(seed, 1)),
			}
			s.startProxies()
			s.runRounds()
		})
	}
}

func (s *serialScenario) startProxies() {
	for slot := range s.endpoints {
		s.endpoints[slot] = startProxy(s.t, s.cluster, func(request *http.Request) {
			if gate := s.gates[slot].Load(); request.URL.Path == "/v1/txn" || request.Method == http.MethodPut ||
				request.Method == http.MethodDelete {
				gate.reportReady()
				<-gate.released
			}
		}, bytes.Clone)
	}
}

func (s *serialScenario) runRounds() {
	for _, prefix := range []string{"", serialOuterPrefix, "t/g/", serialNestedPrefix} {
		if s.random.IntN(3) == 0 {
			guard := serialGuard{prefix: prefix}
			guard.percents[serialDeletion] = 30 + 10*s.random.IntN(4)
			guard.percents[serialAddition] = 50 * s.random.IntN(3)
			guard.percents[serialValueChange] = 50 * s.random.IntN(2)
			s.runRound(&serialCommand{name: "guard", guard: guard})
		}
	}
	for _, prefix := range []string{serialNestedPrefix, serialOuterPrefix} {
		entries := s.generateInput(prefix)
		s.runRound(&serialCommand{name: "apply", prefix: prefix, entries: entries, tag: "v0", isOverride: true})
	}
	for commandCount := 0; commandCount < serialCommandCount; {
		commands := make([]*serialCommand, 1+s.random.IntN(serialConcurrency))
		for slot := range commands {
			commands[slot] = s.generateCommand()
		}
		if len(commands) == 1 && s.random.IntN(2) == 0 {
			for key, content := range commands[0].entries {
				if content.lifetime == serialLongTTL {
					content.lifetime = serialShortTTL
					commands[0].entries[key] = content
				}
			}
		}
		s.runRound(commands...)
		commandCount += len(commands)
	}
	s.isRacing = true
	s.runRound(s.generateCommand(), s.generateCommand(), s.generateCommand(), s.generateCommand())
}

func (s *serialScenario) pickKey() string { return serialKeys[s.random.IntN(len(serialKeys))] }

func (s *serialScenario) generateContent(isExpiring bool) serialContent {
	content := serialContent{value: strconv.Itoa(s.random.IntN(3))}
	if isExpiring {
		content.lifetime = serialLifetimeStep * (1 + s.random.IntN(serialLongTTL/serialLifetimeStep))
	}
	return content
}

// generateInput returns a variation of the rule set: mostly a small one, which a guard may accept.
func (s *serialScenario) generateInput(prefix string) map[string]serialContent {
	model := &s.model
	entries := model.getState(model.getLastIndex()).selectOwned(prefix)
	if s.random.IntN(8) == 0 {
		return nil
	}
	changePercent := 20 * s.random.IntN(4)
	if len(entries) == 0 {
		changePercent = 100
	}
	for _, key := range serialKeys {
		if findSerialRuleSet(key) != prefix || s.random.IntN(100) >= changePercent {
			continue
		}
		entries[key] = s.generateContent(s.random.IntN(2) == 0)
		if s.random.IntN(3) == 0 {
			delete(entries, key)
		}
	}
	if prefix == serialOuterPrefix && len(model.listVersions(prefix)) > 0 && s.random.IntN(20) == 0 {
		entries["t/n/a"] = serialContent{value: "outer"}
	}
	return entries
}

func (s *serialScenario) generateCommand() *serialCommand {
	model := &s.model
	prefix := []string{serialOuterPrefix, serialOuterPrefix, serialNestedPrefix}[s.random.IntN(3)]
	command := &serialCommand{prefix: prefix, isPruned: s.random.IntN(5) == 0, isConfirmed: s.random.IntN(2) == 0}
	command.isPreview = s.random.IntN(6) == 0
	switch choice := s.random.IntN(100); {
	case choice < 30:
		command.name, command.entries, command.deleteAdded = "apply", s.generateInput(prefix), s.random.IntN(2) == 0
		command.isPruned = command.isPruned && command.isConfirmed
		if command.isPruned && prefix == serialOuterPrefix && command.entries != nil && s.inputRandom.IntN(2) == 0 {
			nested := serialScenario{model: s.model, random: s.inputRandom}
			maps.Copy(command.entries, nested.generateInput(serialNestedPrefix))
		}
		if versions := model.listVersions(prefix); len(versions) > 0 && s.inputRandom.IntN(4) == 0 {
			if last := versions[len(versions)-1].command; last.name == "apply" && last.prefix == prefix {
				command.entries = maps.Clone(last.entries) // A job applies its file again.
				maps.DeleteFunc(command.entries, func(_ string, content serialContent) bool {
					return content.lifetime == serialShortTTL
				})
			}
		}
		if command.isPreview {
			command.isConfirmed, command.deleteAdded = false, false
			break
		}
		if s.random.IntN(3) == 0 {
			s.tagCount++
			command.tag = fmt.Sprint("v", s.tagCount)
		}
		if s.random.IntN(4) == 0 && !command.isPruned {
			command.index = model.commits[max(0, len(model.commits)-1-s.random.IntN(2))].index
		}
	case choice < 55:
		command.name, command.deleteAdded = "rollback", s.inputRandom.IntN(2) == 0
		switch s.random.IntN(4) {
		case 0:
			command.index = model.commits[1+s.random.IntN(len(model.commits)-1)].index
		case 1:
			command.tag = fmt.Sprint("v", s.random.IntN(s.tagCount+1))
		}
	case choice < 59:
		prefix = []string{"t", serialOuterPrefix, "t/g/", serialNestedPrefix}[s.random.IntN(4)]
		return &serialCommand{name: "del", prefix: prefix, isConfirmed: true}
	case choice < 66:
		return &serialCommand{name: "del", entries: map[string]serialContent{s.pickKey(): {}}}
	case choice < 88:
		content := s.generateContent(false)
		if s.random.IntN(3) > 0 {
			content.lifetime = serialLongTTL
		}
		return &serialCommand{name: "put", entries: map[string]serialContent{s.pickKey(): content}}
	default:
		command = &serialCommand{name: "import", entries: map[string]serialContent{}}
		for range 3 {
			command.entries[s.pickKey()] = s.generateContent(s.random.IntN(3) > 0)
		}
	}
	return command
}

// formatCommand returns the arguments and the standard input of command.
func (s *serialScenario) formatCommand(command *serialCommand) (arguments []string, input string) {
	arguments = []string{command.name}
	if command.name == "apply" && command.isPreview {
		arguments[0] = "diff"
	}
	addIf := func(isNeeded bool, words ...string) {
		if isNeeded {
			arguments = append(arguments, words...)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(command.entries)) {
		content := command.entries[key]
		ttl := map[int]string{serialShortTTL: "1ms", serialLongTTL: fmt.Sprint(serialLongTTL, "h")}[content.lifetime]
		addIf(command.name == "del", s.root+key)
		addIf(command.name == "put", s.root+key, content.value)
		addIf(command.name == "put" && ttl != "", "--ttl", ttl)
		expiry := ""
		if ttl != "" {
			expiry = fmt.Sprintf(`,"ttl":%q`, ttl)
		} else if content.lifetime != serialPermanent {
			deadline := s.startTime.Add(time.Duration(content.lifetime) * time.Hour)
			expiry = fmt.Sprintf(`,"expires_at":%q`, deadline.Format(time.RFC3339))
		}
		input += fmt.Sprintf(`{"key":%q,"value":%q%s}`+"\n", s.root+key, content.value, expiry)
	}
	index := strconv.FormatUint(command.index, 10)
	switch command.name {
	case "guard":
		addIf(true, "set", "--prefix", s.root+command.guard.prefix)
		for kind, name := range []string{"delete", "add", "change"} {
			percent := command.guard.percents[kind]
			addIf(percent > 0, "--max-"+name+"-percent", strconv.Itoa(percent))
		}
	case "apply", "import":
		addIf(true, "-", "--format", "jsonl")
		addIf(command.tag != "", "--tag", command.tag)
		addIf(command.index != 0, "--if-unchanged-since", index)
	case "rollback":
		addIf(command.isPreview, "--dry-run")
		addIf(command.index != 0, "--to", index)
		addIf(command.index == 0, "--to", cmp.Or(command.tag, "previous"))
	}
	addIf(command.prefix != "", "--prefix", s.root+command.prefix)
	addIf(command.isOverride, "--override")
	addIf(command.isPruned, "--prune")
	addIf(command.isConfirmed, "--yes")
	addIf(command.deleteAdded, "--delete-added")
	return arguments, input
}

// executeCommands releases the commits of commands either all at once, or each after the exit of the preceding one.
func (s *serialScenario) executeCommands(commands []*serialCommand) []*serialExecution {
	executions := make([]*serialExecution, len(commands))
	exits := make([]chan struct{}, len(commands))
	var readiness sync.WaitGroup
	readiness.Add(len(commands))
	for slot, command := range commands {
		gate := &serialGate{reportReady: sync.OnceFunc(readiness.Done), released: make(chan struct{})}
		s.gates[slot].Store(gate)
		arguments, input := s.formatCommand(command)
		executions[slot], exits[slot] = &serialExecution{command: command, arguments: arguments}, make(chan struct{})
		process := s.cluster.StartCommand(input, slices.Concat(arguments,
			[]string{"--json", "--endpoints", s.endpoints[slot], "--retry-timeout", testcluster.Timeout.String()})...)
		go func() {
			executions[slot].result = process.Wait()
			gate.reportReady()
			close(exits[slot])
		}()
	}
	readiness.Wait()
	for slot := range commands {
		close(s.gates[slot].Load().released)
		if !s.isRacing {
			<-exits[slot]
		}
	}
	for _, exit := range exits {
		<-exit
	}
	return executions
}

func formatSerialKey(key, value string, lifetime int) string {
	if lifetime == serialPermanent {
		return fmt.Sprintf(" %s=%s", key, value)
	}
	return fmt.Sprintf(" %s=%s@%dh", key, value, lifetime)
}

func formatSerialState(state serialState) (text string) {
	for _, key := range listSerialKeys("", state) {
		text += formatSerialKey(key, state[key].value, state[key].lifetime)
	}
	return text
}

// readKeys formats the stored keys as they are without the values with serialShortTTL, which it counts.
func (s *serialScenario) readKeys(consistency client.Option) (text string, shortTTLCount int) {
	for item, err := range s.connection.Scan(s.t.Context(), s.root, consistency, client.WithOwners()) {
		if err != nil {
			s.t.Fatal(err)
		}
		for value := &item; value != nil; value = value.Hidden {
			lifetime := serialPermanent
			if !value.ExpiresAt.IsZero() {
				lifetime = int(value.ExpiresAt.Sub(s.startTime).Round(serialLifetimeStep * time.Hour).Hours())
				if lifetime == 0 {
					shortTTLCount++
					continue
				}
			}
			text += formatSerialKey(strings.TrimPrefix(item.Key, s.root), string(value.Value), lifetime)
			break
		}
	}
	return text, shortTTLCount
}

// decodeResult sets the outcome, the index and the keys of execution.
func (s *serialScenario) decodeResult(execution *serialExecution) {
	output := struct {
		*serialOutcome
		Index         uint64
		PreviousIndex uint64 `json:"previous_index"`
	}{serialOutcome: &execution.outcome}
	if execution.outcome.ExitCode = execution.result.ExitCode; execution.outcome.ExitCode != 0 {
		return
	}
	if err := json.Unmarshal([]byte(execution.result.Stdout), &output); err != nil {
		s.t.Fatalf("output of epilog %q: %v", execution.arguments, err)
	}
	execution.index = output.Index
	command := execution.command
	execution.outcome.IsVersion = command.isPublication() && !command.isPreview && output.Index != output.PreviousIndex
	execution.keys, _ = s.readKeys(client.WithIndex(output.Index))
}

func (s *serialScenario) runRound(commands ...*serialCommand) {
	executions := s.executeCommands(commands)
	s.transcript = append(s.transcript, "round:")
	for _, execution := range executions {
		s.decodeResult(execution)
		input := serialState{}
		for key, content := range execution.command.entries {
			input.setKey(key, serialEntry{serialContent: content}, 0)
		}
		s.transcript = append(s.transcript, fmt.Sprintf("  %s <%s\n    exit code %d: %s\n    keys:%s",
			strings.Join(execution.arguments, " "), formatSerialState(input), execution.outcome.ExitCode,
			strings.TrimSpace(execution.result.Stdout+execution.result.Stderr), execution.keys))
	}
	search := serialSearch{startIndex: s.model.getLastIndex()}
	testcluster.WaitUntil(s.t, "the expiry of the keys with a short ttl", func() bool {
		var shortTTLCount int
		search.finalKeys, shortTTLCount = s.readKeys(client.WithLinearizable())
		return shortTTLCount == 0
	})
	if search.tryOrders(s.model, executions); search.result == nil {
		s.t.Fatalf("no serial order explains the last round:\n%s\nmismatches:\n%s", strings.Join(s.transcript, "\n"),
			strings.Join(slices.Compact(slices.Sorted(slices.Values(search.mismatches))), "\n"))
	}
	s.model = *search.result
}

// serialSearch finds the serial orders of one round.
type serialSearch struct {
	startIndex uint64
	finalKeys  string
	result     *serialModel // The commits are in index order, so every valid order has the same result.
	mismatches []string
}

func (s *serialSearch) tryOrders(model serialModel, pending []*serialExecution) {
	if len(pending) == 0 {
		if keys := formatSerialState(model.getState(model.getLastIndex())); keys != s.finalKeys {
			s.mismatches = append(s.mismatches, fmt.Sprintf("  final keys:%s, expected%s", s.finalKeys, keys))
		} else {
			s.result = &model
		}
	}
	for position, execution := range pending {
		isOvertaking := func(other *serialExecution) bool { return other.index != 0 && other.index < execution.index }
		if slices.ContainsFunc(pending, isOvertaking) {
			continue
		}
		next := model
		index := cmp.Or(execution.index, model.getLastIndex()+1)
		expected := next.runCommand(execution.command, s.startIndex, index)
		keys := formatSerialState(next.getState(index))
		if execution.outcome != expected || expected.ExitCode == 0 && keys != execution.keys {
			s.mismatches = append(s.mismatches, fmt.Sprintf("  after index %d, %s: expected %+v and keys%s",
				model.getLastIndex(), strings.Join(execution.arguments, " "), expected, keys))
			continue
		}
		s.tryOrders(next, slices.Delete(slices.Clone(pending), position, position+1))
	}
}
