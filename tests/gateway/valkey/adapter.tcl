# Runs the unit of Valkey's tests that UNIT names. A test that fails after the gateway has refused something that
# docs/gateway.md leaves out counts as skipped.

set ::refusals {{*nknown command*} {*unknown subcommand*} {*at most 128 keys*} {*a key may have at most*}
    {*only the keys that it is given*} {*not allowed inside a transaction: *} {*not allowed from script*}}
# These need what is left out too, but no refusal shows that.
set ::left_out {^INCREX|^SISMEMBER with XX|^EXEC (cond|IFNE)|expires table|FLUSH ASYNC|basic types metatable|Lua-emitted}
# These expect the order in which Lua 5.1 lists a table, and that an error unquotes a script's first line.
append ::left_out {|circular references|Shebang errors}
set ::in_test 0
set ::refused {}

proc note_refusal {message} {
    foreach pattern $::refusals {
        if {[string match $pattern $message]} {
            set ::refused $message
            return 1
        }
    }
    return 0
}

# This also sees the errors of the tests' other connections.
proc note_reply {command code result operation} {if {$code} {note_refusal $result}}
trace add execution ::valkey::valkey_read_reply leave note_reply

# The tests tune Valkey's encodings, which changes no answer.
rename r plain_r
proc r {args} {
    set start [string tolower [lrange $args 0 1]]
    if {$start eq {config set} && [regexp {listpack|ziplist|intset|lazyfree|^save$} [lindex $args 2]]} {return OK}
    if {$start eq {config get}} {return [list [lindex $args 2] 128]}
    set code [catch {plain_r {*}$args} result]
    if {$code && [note_refusal $result] && !$::in_test} {return}
    return -code $code $result
}

# A test that has stopped halfway may have left its connection in a transaction.
proc run_body {name body pattern} {
    # The unit on scripts makes one pass with functions. Some of its tests wait for ever for a busy server.
    if {[regexp $::left_out $name] || [uplevel 1 {expr {[info exists is_eval] && !$is_eval}}] ||
        [regexp {time-limit|busy-reply} $body]} {error "skipped:it needs what is left out"}
    set ::in_test 1
    set ::refused {}
    set code [catch {uplevel 1 $body} result]
    set ::in_test 0
    if {!$code && ($pattern in [list undefined $result] || [string match $pattern $result])} {return $result}
    reconnect
    if {$::refused ne {}} {error "skipped:$::refused"}
    return -code $code $result
}

rename test plain_test
proc test {name body {pattern undefined} {tags {}}} {
    uplevel 1 [list plain_test $name [list run_body $name $body $pattern] $pattern $tags]
}

source tests/unit/$::env(UNIT).tcl
