package epilog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// RunOperation runs the commands that the manual gives an operator. Each waits for every server.
func (s system) RunOperation(
	ctx context.Context, voter plan.Node, operation plan.Operation, timeStep driver.StepTimer,
) error {
	runStep := func(name string, arguments ...string) error {
		return timeStep(name, func() error {
			_, err := captureOutput(BuildClientCommand(ctx, s.Deployment, voter, arguments...))
			return err
		})
	}
	if operation.Kind == plan.Status {
		return runStep("status", "status")
	}
	path := filepath.Join(s.WorkDirectory, "operation.jsonl")
	if err := s.writeOperationInput(path, operation); err != nil {
		return err
	}
	defer os.Remove(path)
	common := []string{"--prefix", operation.GetPrefix(), "--wait"}
	apply := append([]string{"apply", "--keys=relative", "--yes", path}, common...)
	switch selectors := s.Plan.ListRolloutSelectors(); operation.Kind {
	case plan.Rollout:
		return runStep("apply in two stages of 1 s",
			append(apply, "--stages", selectors[0]+":1s,"+selectors[1]+":1s")...)
	case plan.Abort:
		// The rollout has usually started even if the wait for it has failed.
		err := runStep("apply to one region and half of the sites",
			append(apply, "--only", selectors[0], "--only", selectors[1])...)
		return errors.Join(err, runStep("rollout abort", append([]string{"rollout", "abort"}, common...)...))
	default:
		return runStep("apply", apply...)
	}
}

func (s system) writeOperationInput(path string, operation plan.Operation) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	for key, value := range s.Plan.Dataset.GenerateRuleSet("", operation.KeyCount, operation.Version) {
		if err := encoder.Encode(map[string]string{"key": string(key), "value": string(value)}); err != nil {
			return err
		}
	}
	return os.WriteFile(path, content.Bytes(), 0o600)
}

// captureOutput runs command and returns its standard output.
func captureOutput(command *exec.Cmd) ([]byte, error) {
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("epilog %s: %w: %.500s%.500s", command.Args[1], err, &errorOutput, output)
	}
	return output, nil
}
