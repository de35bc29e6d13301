package mutation

import (
	"fmt"
	"go/ast"
	"go/types"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// unsyncedCalls maps the name of each function that makes a change durable to a format
// for the same call without the sync. Its arguments are the function and its arguments.
// The unused branch keeps the file's imports and variables in use.
var unsyncedCalls = map[string]string{
	"Sync":            skippedCall,
	"SyncDirectory":   skippedCall,
	"Fdatasync":       skippedCall,
	"syncLog":         skippedCall,
	"WriteFileAtomic": replacedCall("mutatedos.WriteFile(%[2]s)"),
	"CreateDirectory": replacedCall("mutatedos.MkdirAll(%[2]s, 0o700)"),
}

var skippedCall = replacedCall("nil")

func replacedCall(replacement string) string {
	return "func() error { if false { return %[1]s(%[2]s) }; return " + replacement + " }()"
}

// harnessPattern matches the packages that are not part of the server or of its commands.
var harnessPattern = regexp.MustCompile(`/(bench|harness|sim|test|powerloss|devcluster)/`)

// redundantSyncs holds the calls whose removal no test needs to notice, with the reason.
var redundantSyncs = map[string]string{
	"consensus.createEmptyWAL:fsutil.SyncDirectory": "it only tests whether the directory can be synced",
	"membership.savePeers:fsutil.CreateDirectory":   "the list of peers is only a hint",
	"membership.savePeers:fsutil.WriteFileAtomic":   "the list of peers is only a hint",
	"render.writeRecord:p.file.Sync":                "the rename syncs again; this call only does it earlier",
	"render.prepareCandidate:candidate.Sync": "the rename syncs again; this call only shortens the time " +
		"under the lock",
	"store.writeFiles:g.syncLog": "replaceCatalog syncs the log again before a catalog lists the checkpoint",
}

// syncCall is a call that makes a change durable and returns only an error.
type syncCall struct {
	name    string
	mutated edit
}

func (f sourceFile) listSyncCalls() (calls []syncCall) {
	for _, declaration := range f.syntax.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction {
			continue
		}
		ast.Inspect(function, func(node ast.Node) bool {
			assignment, isAssignment := node.(*ast.AssignStmt)
			if isAssignment && len(assignment.Lhs) > len(assignment.Rhs) {
				call, isCall := assignment.Rhs[0].(*ast.CallExpr)
				return !isCall || unsyncedCalls[getFunctionName(call)] == "" // Store.Sync has two results.
			}
			if call, isCall := node.(*ast.CallExpr); isCall && unsyncedCalls[getFunctionName(call)] != "" {
				name := fmt.Sprintf("%s.%s:%s", f.syntax.Name, function.Name, types.ExprString(call.Fun))
				calls = append(calls, syncCall{name, f.removeSync(call)})
			}
			return true
		})
	}
	return calls
}

func getFunctionName(call *ast.CallExpr) string {
	name := types.ExprString(call.Fun)
	return name[strings.LastIndex(name, ".")+1:]
}

func (f sourceFile) removeSync(call *ast.CallExpr) edit {
	start, end := f.getSpan(call)
	_, functionEnd := f.getSpan(call.Fun)
	_, packageEnd := f.getSpan(f.syntax.Name)
	function, arguments := f.content[start:functionEnd], f.content[functionEnd+1:end-1]
	replacement := fmt.Sprintf(unsyncedCalls[getFunctionName(call)], function, arguments)
	return edit{f.path, f.content[:packageEnd] + `; import mutatedos "os"` + f.content[packageEnd:start] +
		replacement + f.content[end:] + "\nvar _ = mutatedos.Getpid\n"}
}

// TestEverySyncIsTested finds the calls itself, so a new file format needs no entry here.
// A test with PowerLoss or Sync in its name must notice each removal.
func TestEverySyncIsTested(t *testing.T) {
	tree, found := loadSourceTree(t), map[string]bool{}
	arguments := []string{"-run", "PowerLoss|Sync"}
	for _, file := range tree.files {
		if harnessPattern.MatchString(strings.TrimPrefix(file.path, tree.root)) {
			continue
		}
		for _, call := range file.listSyncCalls() {
			found[call.name] = true
			if redundantSyncs[call.name] != "" {
				continue
			}
			t.Run(call.name, func(t *testing.T) {
				requireDetection(t, call.mutated, detector{filepath.Dir(file.path), arguments, ""},
					detector{tree.findDirectory(t, "test/recovery"), arguments, ""})
			})
		}
	}
	if len(found) <= len(redundantSyncs) {
		t.Errorf("found %d syncs, expected more than the %d redundant ones", len(found), len(redundantSyncs))
	}
	for name := range redundantSyncs {
		if !found[name] {
			t.Errorf("redundantSyncs has %s, which no longer exists", name)
		}
	}
}
