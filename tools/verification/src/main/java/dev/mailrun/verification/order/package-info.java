/**
 * The combined workload, whose orders use keys, replies, step limits, resets, holds, closing times,
 * children, labels and erasure together, and its checker. The simulator shares both.
 */
package dev.mailrun.verification.order;
