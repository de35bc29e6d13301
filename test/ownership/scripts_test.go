package ownership

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// scripts reach the rules that random commands reach too rarely for each run to cover them. They state no results: the
// model judges them like any other commands. Each runs under a root of its own. parseScriptLine has the syntax.
var scripts = []string{
	`put /1=a; put /1=b@long; put /1=a; put /2=a@long; import /1=b@long; txn / /3=a; put /2=b; put /1=b@long
	 put /1=b@long override; del /2; del /2; mark /; diff / /1=a; apply / duplicate; put /3=b; unmark /; put /3=a@long`,
	`put /1=a@long; apply / /1=b@2096 /2=a /3=a; put /1=a@long; apply / /1=b@2096 /2=a /3=a; apply / /2=a /3=a /4=a@2001
	 rollback / previous; put /1=b@long; rollback / previous; rollback / previous yes; apply / /2=a /3=a
	 apply / /1=b@2096 /2=a /3=a tag=blue; put /1=a@long; rollback / blue`,
	`apply / /1=a /2=a /3=a; apply / /1=a; apply /; put /4=a; apply / /1=a /2=a /3=a; rollback / age=3
	 apply / /1=a /2=a /3=a delete-added; apply / /1=a /2=a /3=a; rollback / age=1; rollback / red
	 put /5=a@long; apply / /1=b /2=a /3=a age=2; apply / /1=a /2=a /3=a age=2`,
	`apply / /1=a /n/1=a; put /n/2=a; apply /n/ /n/1=a; rollback /n/ age=3 yes; put /n/2=a; mark /n/; apply /n/ /n/1=a
	 apply /n/ /n/1=a /n/2=a; apply / /1=a /n/1=b; apply / /1=b; apply / /1=b prune; rollback / previous`,
	`put /1=a; put /2=a; rollback / age=2; unmark /; mark /; apply / /1=a tag=blue; apply / /1=b; rollback / blue
	 freeze /; put /2=a; unfreeze /; delete-prefix /; rollback / previous; delete-prefix /; put /1=a
	 rollback / age=2 delete-added`,
	`apply / /1=a; put /2=a@long; put /3=a@long; apply / /1=a tag=blue; del /3; apply / /1=a prune; rollback / blue
	 put /4=a@long; rollback / blue prune; put /2=b@long; rollback / age=2 prune; del /2; rollback / age=2`,
	`apply / /1=a@long /2=a; apply / /1=a@long /2=a; apply / /2=b; rollback / previous; rollback / previous`,
	`mark /; put /x/1=a@2s; delete-prefix /; put /n/1=a@2s; wait; rollback /x/ age=1; apply /; rollback / age=1`,
	`apply / /1=a@long; put /2=a@long; apply / /1=a@long; apply / /1=b; rollback / age=3; apply / /1=a@long
	 apply /n/ /n/1=a; apply /n/ /n/1=a tag=red; apply / /1=a /n/1=a prune yes age=2`,
	`apply / /1=a@long; mark /; put /2=a@long; apply / /1=a@long; apply / /1=b; rollback / age=4; apply / /1=a@long`,
	// Each of these freezes another prefix: the rolled-back one, one above it, the emptied rule set, a nested rule set
	// that holds it, and an unmarked prefix that holds it.
	`apply /n/ /n/1=a; apply / /1=a; apply / /1=b prune yes; freeze /; rollback / previous override`,
	`apply /n/m/ /n/m/1=a; apply /n/ /n/1=a; apply /n/ /n/1=b prune yes; freeze /; rollback /n/ previous override`,
	`apply /n/ /n/1=a; apply / /1=a; apply / /1=b prune yes; freeze /n/; rollback / previous override`,
	`apply /n/m/ /n/m/1=a; mark /n/; apply / /1=a; apply / /1=b prune yes; freeze /n/; rollback / previous override`,
	`apply /n/m/ /n/m/1=a; apply / /1=a; apply / /1=b prune yes; freeze /n/; rollback / previous override`,
	// The visible /4 expires after the hidden value of /3, so that "wait" outlasts both.
	`put /1=a@long; apply / /1=b@short /2=a; put /3=a@2s; put /3=b; put /4=a@2s; wait; apply / /2=b yes; rollback / previous yes`,
	`apply / /1=a /2=a; import /1=b@long; apply / /2=a`,
	// The last apply is a repeat, because the hidden value of /2 has ended.
	`apply / /1=a tag=blue; put /2=a@2s; put /2=b; put /3=a@2s; wait; apply / /1=a prune yes`,
	// The hidden value of /3 has ended by the deletion, so the last value that was removed there is the long one.
	`apply / /1=a tag=red; put /3=a@2s; put /3=b; del /3; put /3=b@long; apply / /1=b prune yes; rollback / age=4 yes
	 put /4=a@2s; wait; delete-prefix /; rollback / red yes`,
	// The deletion changes the rule set only in the first of these, so only there does the last apply commit.
	`apply / /1=a /3=a@long; put /3=b@long; del /3; apply / /1=a`,
	`apply / /1=a /3=a@2s; put /3=b@long; put /4=a@2s; wait; del /3; apply / /1=a`,
	// The condition ignores the nested rule set, although its prefix was once unmarked.
	`mark /n/; unmark /n/; mark /n/; apply /n/ /n/1=a; apply / /1=a age=2`,
}

// scriptLifetime is the lifetime @2s, which outlasts the start of the next command.
const scriptLifetime = 2 * time.Second

var (
	scriptKinds = map[string]commandKind{
		"put": kindPut, "import": kindImport, "txn": kindVersionedPut, "del": kindDelete, "apply": kindApply,
		"delete-prefix": kindDeletePrefix, "diff": kindDiff, "rollback": kindRollback, "mark": kindMark,
		"unmark": kindUnmark, "freeze": kindFreeze, "unfreeze": kindUnfreeze,
	}
	scriptDeadlines = map[string]value{
		"long": {TTL: longLifetime}, "2s": {TTL: scriptLifetime}, "short": {TTL: time.Millisecond},
		"2001": {ExpiresAt: fixedDeadlines[0]}, "2096": {ExpiresAt: fixedDeadlines[1]},
	}
)

// parseScriptLine parses a kind followed by /PREFIX/, /KEY, /KEY=TEXT[@DEADLINE], flags, age=N for IndexAge, tag=TAG
// and a rollback's target.
func parseScriptLine(root, line string) *command {
	words := strings.Fields(line)
	c := &command{Kind: scriptKinds[words[0]], Input: map[string]value{}}
	flags := map[string]*bool{
		"prune": &c.HasPrune, "yes": &c.HasYes, "delete-added": &c.HasDeleteAdded, "override": &c.HasOverride,
		"duplicate": &c.HasDuplicateKey,
	}
	for _, word := range words[1:] {
		name, argument, _ := strings.Cut(word, "=")
		text, deadline, _ := strings.Cut(argument, "@")
		parsed := scriptDeadlines[deadline]
		parsed.Text = text
		switch {
		case flags[name] != nil:
			*flags[name] = true
		case name == "tag":
			c.Tag = argument
		case name == "age":
			c.IndexAge = int(argument[0] - '0')
		case !strings.HasPrefix(name, "/"):
			c.Target = name
		case strings.HasSuffix(name, "/"):
			c.Prefix = root + name
		case c.Kind == kindApply || c.Kind == kindDiff:
			c.Input[root+name] = parsed
		default:
			c.Key, c.Value = root+name, parsed
		}
	}
	c.UsesHTTP = c.Kind == kindVersionedPut || c.Kind == kindPut && !c.HasOverride
	return c
}

const scriptRootPrefix = "script"

func isScriptRoot(root string) bool { return strings.HasPrefix(root, scriptRootPrefix) }

// runScript runs script under name. Its line "wait" lets each short lifetime end. If the commands before that line were
// so slow that a value with scriptLifetime may have ended among them, the script starts again under a new root. So it
// does after a command without a definite outcome, which exercises no rule. The model still judges the first attempt.
func (d *driver) runScript(ctx context.Context, script, name string, attempt int) error {
	root := fmt.Sprintf("%s.%d", name, attempt)
	var deadline time.Time
	for line := range strings.SplitSeq(strings.ReplaceAll(script, "\n", ";"), ";") {
		if strings.TrimSpace(line) == "wait" {
			if time.Now().After(deadline) {
				return d.runScript(ctx, script, name, attempt+1)
			}
			if err := d.waitForExpiry(ctx, root+"/"); err != nil {
				return err
			}
			continue
		}
		executed, err := d.executeCommand(ctx, parseScriptLine(root, line))
		if err != nil {
			return err
		}
		if executed.exitCode == exitUnavailable || executed.exitCode == exitOutcomeUnknown {
			return d.runScript(ctx, script, name, attempt+1)
		}
		if executed.Value.TTL == scriptLifetime && deadline.IsZero() {
			deadline = executed.startTime.Add(scriptLifetime)
		}
	}
	return nil
}
