// Package terminal prints untrusted text, tables and progress for a person.
//
// Escaped text holds no control character, so a stored key or message cannot move the cursor or
// forge a line. Progress appears only when its output is a terminal.
package terminal
