package probe

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
)

// ServeProcess is the main function of the process that RunProcess starts. It reads a Config from input,
// measures until input ends, and writes the Result to output.
func ServeProcess(ctx context.Context, input io.Reader, output io.Writer) error {
	var config Config
	if err := json.NewDecoder(input).Decode(&config); err != nil {
		return fmt.Errorf("read the probe's configuration: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, input) // An error also ends the input.
		cancel()
	}()
	result, err := Measure(ctx, config)
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(result)
}

// RunProcess is Measure in the process of command, which must call ServeProcess with its standard streams.
func RunProcess(ctx context.Context, command *exec.Cmd, config Config) (result Result, err error) {
	encodedConfig, err := json.Marshal(config)
	if err != nil {
		return result, err
	}
	input, err := command.StdinPipe()
	if err != nil {
		return result, err
	}
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	if err := command.Start(); err != nil {
		return result, fmt.Errorf("start the probe: %w", err)
	}
	_, _ = input.Write(encodedConfig) // It fails only if the process has exited, which Wait reports.
	defer context.AfterFunc(ctx, func() { input.Close() })()
	if err := command.Wait(); err != nil {
		return result, fmt.Errorf("the probe ended with %w: %s", err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	if err := json.Unmarshal(output.Bytes(), &result); err != nil {
		return result, fmt.Errorf("parse the probe's result: %w", err)
	}
	return result, nil
}
